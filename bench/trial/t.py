"""t.py VARIANT...: each is a list such as BOOK=30,n=256,p=16,i=1000000,f=--pattern+hot,top=40."""
import re, bisect, collections, json, os, struct, subprocess as sp, sys, time
tmp = f'/tmp/trial{os.getpid()}'
sp.run(['gcc', '-O1', '-w', os.path.dirname(__file__) + '/sampler.c', '-o', tmp + '.s'])
def table(lines):
    t = sorted((int(l.split()[0], 16), l.split(None, 2)[2].strip()) for l in lines if len(l.split()) > 2 and l.split()[1] in 'tTwW')
    return [a for a, _ in t], [n for _, n in t]
kernel = table(open('/proc/kallsyms'))
def short(n):
    if 'EpochLoops' in n: return n.split('>::')[-1][:10]
    return n.replace('relay::', '').replace('(anonymous namespace)::', '').split('(')[0][-28:]
root = os.path.dirname(os.path.abspath(__file__)) + '/../..'
text = sp.run(['grep', '-rhE', 'KNOB|COUNT', root + '/src', root + '/bench/relay_bench'], capture_output=True, text=True).stdout
knobs = {name: n for n, name in re.findall(r'KNOB\((\d+), (\w+)', text)}
counters = dict(re.findall(r'COUNT\((\d+), (\w+)', text))
libs = {}
parse = lambda t: dict(kv.split('=', 1) for kv in t.split(',') if kv)
for variant in sys.argv[1:]:
    job, *epochs = variant.split(':')  # The job's settings, and then each epoch's.
    v = dict(n=256, p=16, i=1000000, f='', bin='build/bin') | parse(job)
    es = [{'ITEMS': v['i']} | parse(e) for e in epochs]
    if es: es[0]['ITEMS'] = int(es[0]['ITEMS']) - sum(int(e['ITEMS']) for e in es) % len(es)
    env = os.environ | {(k if k.startswith('RELAY') else 'X_K' + knobs[k]): x for k, x in v.items() if k.isupper()} | {'X_LOG': tmp}
    if es: env['X_EPOCHS'] = ' '.join(' '.join(f'{knobs[k]} {x}' for k, x in e.items() if k.isupper()) + ' -1 0' for e in es)
    items = [int(e.get('ITEMS', v['i'])) for e in es or [{}]]
    open(tmp, 'w').close()
    period, n = 1300000, int(v['n']) * int(v['p'])
    if es: s = sp.Popen([tmp + '.s', str(period)], stdin=sp.PIPE, stdout=sp.PIPE)
    began = time.time()
    r = sp.run(['timeout', '280', v['bin'] + '/relay', 'run', '-n', str(n), '--emulate-nodes', str(v['n']), v['bin'] + '/relay-bench', '--json', '--items', str(sum(items) // len(items)), '--epochs', str(len(items)), *v['f'].replace('+', ' ').split()], env=env, capture_output=True, text=True)
    if es: raw = s.communicate(b'\n')[0]
    if r.returncode:
        print('##', variant, 'FAILED', r.stderr[-300:]); continue
    j = json.loads(r.stdout); assert j['verified']
    print('##', job, 'M/s %.0f (%.2fs of %.0f)' % (j['updates_per_s'] / 1e6, j['seconds'], time.time() - began), flush=True)
    if not es: continue
    user = table(sp.run(['nm', '-C', v['bin'] + '/relay-bench'], capture_output=True, text=True).stdout.splitlines())
    names = [short(x) for x in user[1]]
    cs, base, t0, t1 = [collections.Counter() for _ in es], {}, [1 << 63] * len(es), [0] * len(es)
    for l in open(tmp):
        e, pid, b, a, z, *rest = l.split(); e = int(e)
        base[int(pid)], *libs[int(pid)] = map(int, b.split(',')); t0[e] = min(t0[e], int(a)); t1[e] = max(t1[e], int(z))
        for k, x in zip(rest[::2], rest[1::2]): cs[e][counters.get(k, k)] += int(x)
    hs, lines = [collections.Counter() for _ in es], [collections.Counter() for _ in es]
    for ip, pid, _, t in struct.iter_unpack('QIIQ', raw):
        e = bisect.bisect(t0, t) - 1
        if e < 0 or t >= t1[e]: continue
        if pid == 0: name = 'idle'
        elif pid not in base: name = 'others'
        elif ip >> 63: name = 'k:' + kernel[1][bisect.bisect(kernel[0], ip) - 1][:22] if 'top' in es[e] else 'k:'
        elif 0 <= ip - base[pid] < user[0][-1]: name = names[bisect.bisect(user[0], ip - base[pid]) - 1]
        else: name = 'memcpy' if 0 <= ip - libs[pid][0] < 2000 else 'vdso' if 0 <= ip - libs[pid][1] < 8192 else 'libs'
        hs[e][name] += 1
        if name in ('idle', 'pull_items', 'push_items'): lines[e][name, (t - t0[e]) * 20 // (t1[e] - t0[e])] += 1
    for e, h in enumerate(hs):
        m = items[e] * n / 1e6; ns = period / m / 1e6
        print('#', epochs[e], '=> %.0f' % (m * 1e9 / (t1[e] - t0[e])), 'all %.1f stage %.1f sort %.1f sum %.1f' % tuple(ns * sum(x for k, x in h.items() if re.search(p, k)) for p in ('', 'Stage|copy_wide|_window|Lane(Link|Pool)::(seal|take)|SharedLink::send', 'rt_batches', 'withSeed|append_frame')), 'kern %.1f' % (ns * sum(x for k, x in h.items() if k[:2] == 'k:')), *(f'{k[:4]} {h[k] * ns:.1f}' for k in ('pull_items', 'push_items', 'idle', 'others')),
              ' '.join(f'{k} {x / m:.0f}' for k, x in sorted(cs[e].items()) if x / m >= 2 and k in 'ask grant long short sleep dry pressed stg'.split()), *(k for k in cs[e] if k[0] == '@' and v['f']))
        if 'top' not in es[e]: continue
        each = (t1[e] - t0[e]) / 20 / period * len(os.sched_getaffinity(0)) / 100
        for w in ('idle', 'pull_items', 'push_items'): print(w[:4] + '%', *(round(lines[e][w, x] / each) for x in range(20)))
        print('; '.join(f'{k} {x * ns:.2f}' for k, x in h.most_common(int(es[e]['top']))), flush=True)
