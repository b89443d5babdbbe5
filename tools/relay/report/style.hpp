// The report's style sheet, for the page and for the charts in it.
#pragma once

namespace relay::tool {

inline constexpr const char* report_style = R"(
:root { --ink: #1c2733; --soft: #5c6b7a; --line: #e1e6ec; --working: #2f6fb7; --blocked: #eda338;
        --waiting: #c5d0dc; --away: #a8329b; --bad: #c9302c }
body { margin: 0 auto; padding: 28px 24px 48px; max-width: 960px; background: #fff;
       color: var(--ink); font: 15px/1.45 system-ui, sans-serif }
h1 { margin: 0; font-size: 26px }
h2 { margin: 30px 0 2px; font-size: 17px }
p { margin: 2px 0 8px; color: var(--soft); font-size: 14px }
h1 span { margin-left: 8px; padding: 3px 10px; border-radius: 12px; background: var(--bad);
          color: #fff; font-size: 14px; vertical-align: 4px }
.figures { display: flex; flex-wrap: wrap; gap: 10px; margin: 18px 0 14px }
.figures div { flex: 1; min-width: 130px; padding: 10px 14px; border: 1px solid var(--line);
               border-radius: 8px; color: var(--soft); font-size: 13px }
.figures b { display: block; color: var(--ink); font-size: 21px }
.findings { margin: 0; padding: 0; list-style: none }
.findings li { margin: 6px 0; padding: 6px 12px; border-left: 4px solid var(--blocked);
               background: #fdf7ec; font-size: 14px }
.findings .bad { border-color: var(--bad); background: #fcefee }
.columns { display: grid; grid-template-columns: repeat(auto-fit, minmax(340px, 1fr)); gap: 0 36px }
.key { display: flex; flex-wrap: wrap; gap: 0 18px }
.key i { display: inline-block; width: 11px; height: 11px; margin-right: 6px; border-radius: 2px }
table { width: 100%; border-collapse: collapse; font-size: 13px; font-variant-numeric: tabular-nums }
th, td { padding: 4px 6px; border-bottom: 1px solid var(--line); text-align: right }
th { color: var(--soft); font-weight: normal }
th:first-child, td:first-child { text-align: left; overflow-wrap: anywhere }
svg { display: block; width: 100% }
text { fill: var(--soft); font-size: 12px }
.middle { text-anchor: middle }
.end { text-anchor: end }
.on-dark { fill: #fff; font-size: 10px }
.on-pale { fill: var(--ink); font-size: 10px }
.grid { stroke: var(--line) }
.rate { fill: var(--working); fill-opacity: .25; stroke: var(--working); stroke-width: 1.2 }
.working { fill: var(--working); background: var(--working) }
.blocked { fill: var(--blocked); background: var(--blocked) }
.waiting { fill: var(--waiting); background: var(--waiting) }
.away { fill: var(--away); background: var(--away) }
.stall { fill: var(--blocked); fill-opacity: .22 }
.stall-note { fill: #a86400 }
.failure { fill: var(--bad) }
.missing { fill: var(--bad); fill-opacity: .15 }
.blank { fill: #f4f5f7 }
.hint, .cell { fill: transparent }
.hint:hover { fill: #0002 }
.cell { stroke: #fff; stroke-width: .8 }
)";

}  // namespace relay::tool
