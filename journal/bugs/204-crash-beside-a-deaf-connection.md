# Bug 204: without signing, a crash was told a timeout late if one connection was deaf

**Found by** someone attacking the fix of bug 70.

**How it showed.** A firewall had just forgotten the connections that a host accepted, and its launcher was killed. The news took the timeout, not 0.3 s. The fix of bug 70 caused it.

**Cause.** A plain close was believed only once the other connection had ended.

**Fix.** It is also believed if the ping on that connection has had no answer for 0.35 s, and a new call is refused. A call that is lost or left to lie does not count here.
The news takes 0.7 s. A forger gains nothing: one who can forge the close and the refusal could reset the other connection too.

**Tests.** `Detector.ACloseAndARefusalShowAnExitThoughTheOtherConnectionIsDeaf` fails without the fix. The two that follow it guard the other side.

**Cost.** One more call after such a close. If that is not refused, as when a stranger has the port, the close can't be told from a forged one in a cut, and the news takes the timeout.

**Attempt to break it.** Without signing, a kill behind forgotten connections was told after 0.7 s, or after the timeout if all were forgotten. Routes that were unreachable for 1.5 s named nobody. No close was forged.
