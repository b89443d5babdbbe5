"""t.py VARIANT...: each is a list such as BOOK=30,n=256,p=16,i=1000000,f=--pattern+hot,top=40."""
import bisect, collections, json, os, struct, subprocess as sp, sys, time
tmp = f'/tmp/trial{os.getpid()}'
sp.run(['gcc', '-O1', '-w', os.path.dirname(__file__) + '/sampler.c', '-o', tmp + '.s'])
def table(lines):
    t = sorted((int(l.split()[0], 16), l.split(None, 2)[2].strip()) for l in lines if len(l.split()) > 2 and l.split()[1] in 'tTwW')
    return [a for a, _ in t], [n for _, n in t]
kernel = table(open('/proc/kallsyms'))
def short(n):
    if 'EpochLoops' in n: return n.split('>::')[-1][:10]
    return n.replace('relay::', '').replace('(anonymous namespace)::', '').split('(')[0][-28:]
common = {}
for variant in sys.argv[1:]:
    given = dict(kv.split('=', 1) for kv in variant.lstrip('+').split(',') if kv)
    if variant.startswith('+'):
        common |= given
        continue
    v = dict(n=256, p=16, i=1000000, f='', top=0, bin='build/bin') | common | given
    env = os.environ | {(k if k.startswith('RELAY') else 'X_' + k): x for k, x in v.items() if k.isupper()} | {'X_LOG': tmp}
    open(tmp, 'w').close()
    top, period, n = int(v['top']), 1300000, int(v['n']) * int(v['p'])
    if top: s = sp.Popen([tmp + '.s', str(period)], stdin=sp.PIPE, stdout=sp.PIPE)
    began = time.time()
    r = sp.run(['timeout', '200', v['bin'] + '/relay', 'run', '-n', str(n), '--emulate-nodes', str(v['n']), v['bin'] + '/relay-bench', '--json', '--items', str(v['i']), *v['f'].replace('+', ' ').split()], env=env, capture_output=True, text=True)
    if top: raw = s.communicate(b'\n')[0]
    if r.returncode:
        print('##', variant, 'FAILED', r.stderr[-300:]); continue
    j = json.loads(r.stdout); assert j['verified']
    m = j['updates'] / 1e6
    print('##', variant, 'M/s %.0f (%.2fs of %.0f)' % (j['updates_per_s'] / 1e6, j['seconds'], time.time() - began))
    c, base, t0, t1 = collections.Counter(), {}, 1 << 63, 0
    for l in open(tmp):
        pid, b, a, z, *rest = l.split()
        base[int(pid)] = int(b); t0 = min(t0, int(a)); t1 = max(t1, int(z))
        for k, x in zip(rest[::2], rest[1::2]): c[k] += int(x)
    print(' '.join(f'{k} {x / m / (1000 if k in ("usr", "sys") else 1):.{0 if x / m > 20 and k not in ("usr", "sys") else 1}f}' for k, x in sorted(c.items()) if x), flush=True)
    if not top: continue
    user = table(sp.run(['nm', '-C', v['bin'] + '/relay-bench'], capture_output=True, text=True).stdout.splitlines())
    h, idle, pull, push = collections.Counter(), [0] * 20, [0] * 20, [0] * 20
    for ip, pid, _, t in struct.iter_unpack('QIIQ', raw):
        if not t0 <= t < t1: continue
        if pid == 0: name = 'idle'
        elif pid not in base: name = 'others'
        elif ip >> 63: name = 'k:' + kernel[1][bisect.bisect(kernel[0], ip) - 1][:22]
        elif 0 <= ip - base[pid] < user[0][-1]: name = short(user[1][bisect.bisect(user[0], ip - base[pid]) - 1])
        else: name = 'libs'
        h[name] += 1
        for hist, w in ((idle, 'idle'), (pull, 'pull_items'), (push, 'push_items')):
            if name == w: hist[(t - t0) * 20 // (t1 - t0)] += 1
    each = (t1 - t0) / 20 / period * len(os.sched_getaffinity(0)) / 100
    for hist, w in ((idle, 'idle'), (pull, 'pull'), (push, 'push')): print(w + '%', *(round(x / each) for x in hist))
    print('; '.join(f'{k} {x * period / m / 1e6:.2f}' for k, x in h.most_common(top)), flush=True)
