import sys,statistics as s
L=[l.split() for l in open(sys.argv[1])]
k=float([l for l in L if l[0]=='K'][0][1]); R=sorted([float(x) for x in l[1:]] for l in L if l[0]=='R')
print(len(R),' '.join(f"{n} {min(r[i] for r in R)-k:.2f}-{max(r[i] for r in R)-k:.2f}" for i,n in enumerate('told freed regrouped wired done'.split(),1)),'| cpu ms',' '.join(f"{n} {1e3*s.mean(r[i] for r in R):.1f}" for i,n in enumerate('free regroup wire agent'.split(),6)),f"leader {1e3*R[0][9]:.0f} max {1e3*max(r[9] for r in R):.0f} opens {R[0][10]:.0f}")
