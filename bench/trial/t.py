"""Each call runs the next line of steps.txt: CASE|[p:]VARIANT VARIANT..., where p: profiles."""
import collections, json, os, re, subprocess, sys, time
here = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, here + '/../versions')
import run
NEW, OLD = here + '/../../build/bin', os.environ.get('OLD', here + '/../../../start/build/bin')
lines = [l.strip() for l in open(os.environ.get('STEPS', here + '/steps.txt')) if l.strip()]
macros = dict(l[1:].split(' ') for l in lines if l[0] == '@')
steps = [l for l in lines if l[0] != '@']
def expand(v):
    return [y for x in v.split(',') for y in (expand(macros[x]) if x in macros else [x])]
def one(case, v, scale, profile):
    parts = expand(v); env = dict(os.environ)
    items = case.items if case.time_field else int(case.items * scale)
    proto = 'proto' in parts
    for p in parts:
        if '=' in p:
            k, x = p.split('=')
            env[k if proto else 'RELAY' + k if k[0] == '_' else 'T_' + k] = x
    if proto:
        env.update(N=str(case.nodes), P=str(case.per_node), ITEMS=str(items), HOT=str(int('hot' in case.name))); cmd = ['/tmp/flow']
    else:
        f = OLD if 'old' in parts else NEW
        if 'cap' in parts:
            env['PATH'] = f + ':' + env['PATH']
            subprocess.run(['python3', '/tmp/hosts' + env['T_Q'] + '.py', 'c', '--each', '4', '--limit', '20', '--rate', env['T_RATE'], '--program', f'relay-bench --json --items {items} {case.flags}'], env=env, capture_output=True, cwd='/tmp')
            log = open('/tmp/runs/c/log').read() if os.path.exists('/tmp/runs/c/log') else ''
            m = re.search(r'"updates_per_s": *([0-9.e+]+)', log)
            return '%.1f' % (float(m[1]) / 1e6) if m and re.search('"verified": *true', log) else 'FAIL' + log[-80:]
        cmd = [f + '/relay', 'run', '-n', str(case.nodes * case.per_node), '--emulate-nodes', str(case.nodes), f + '/relay-bench', '--json', '--items', str(items), *case.flags.split()]
    data = f'/tmp/perf{os.getpid()}.data'
    if profile: cmd = ['perf', 'record', '-q', '-B', '-N', '-e', 'cpu-clock', '-c', '1000000', '-o', data, '--'] + cmd
    try: r = subprocess.run(['timeout', '60' if case.nodes > 16 else '10'] + cmd, env=env, capture_output=True, text=True)
    except Exception as e: return str(e)
    if r.returncode: return 'FAIL ' + r.stderr[-100:]
    if proto: out = r.stdout.split()[0]
    else:
        j = json.loads(r.stdout); assert j['verified']
        out = '%.0f' % (j[case.time_field] * 1e6 if case.time_field else j['updates_per_s'] / 1e6)
    if not profile: return out
    s = []
    for l in subprocess.run(['perf', 'script', '-i', data, '-F', 'pid,time,ip,sym'], capture_output=True, text=True).stdout.splitlines():
        w = l.split(None, 3)
        if len(w) < 4: continue
        name = w[3]
        while (n := re.sub(r'<[^<>]*>', '', name)) != name: name = n
        k = w[2].startswith('ffff')
        s.append((w[0], float(w[1][:-1]), ('*' if k else '') + name.split('::')[-1].strip('_')[:16]))
    os.unlink(data)
    t = [x[1] for x in s if x[2].startswith(('push_items', 'pull_items'))] or [x[1] for x in s]
    a, b = min(t), max(t); s = [x for x in s if a <= x[1] <= b]
    u = 1e6 / (max(items, 1) * case.nodes * case.per_node)
    last = sorted({x[0]: x[1] for x in s if x[2].startswith('push_items')}.values()) or [b]
    ends = '/'.join('%.2f' % ((last[int(q * (len(last) - 1))] - a) / (b - a)) for q in (0, .25, .5, .75, 1))
    if profile == 1:
        G = [('push', 'push_items'), ('pull', 'pull_items'), ('sort', 'sort_|hand_on'), ('stage', 'refill|renew|push_pair|write_pair|forward_pair'), ('sum', 'XXH|pack|append_frame'), ('user', '[^*]'), ('copy', r'\*copy_(to|from)_iter'), ('sched', '.*(sched|yield|task|pick|update_curr)'), ('kern', '')]
        c = collections.Counter()
        for k, n in collections.Counter(x[2] for x in s).items(): c[next(g for g, p in G if re.match(p, k))] += n
        return out + '[' + ' '.join(f'{c[g]*u:.1f}' for g, _ in G) + ']'
    c = collections.Counter(x[2] for x in s)
    return f'{out} wall {(b-a)*1e3*u*len(os.sched_getaffinity(0)):.1f} cpu {len(s)*u:.1f} kern {sum(x[2][0]=="*" for x in s)*u:.1f} ends {ends} ' + ' '.join(f'{k} {n*u:.1f}' for k, n in c.most_common(profile))
def step(line):
    for group in line.split(';'):
        head, variants = group.split('|'); name, scale, rounds, *p = head.split()
        case = next(c for c in [*run.CASES, run.RAGGED] if c.name == name)
        res = {v: [] for v in variants.split()}
        for _ in range(int(rounds)):
            for v in res: res[v].append(one(case, v, float(scale), int(p[0]) if p else 0))
        print('#', name)
        for v in res: print(v + ':', *res[v], flush=True)
if len(sys.argv) > 1: step(sys.argv[1]); sys.exit()
n = int(open('/tmp/step').read()) if os.path.exists('/tmp/step') else 0
open('/tmp/step', 'w').write(str(n + 1))
if n == 0: os.system("lscpu | grep -E 'family|Thread|L3' | tr -s ' \n' ' '")
if n < len(steps): step(steps[n])
