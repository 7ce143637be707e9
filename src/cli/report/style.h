#pragma once

namespace pageferry::cli {

inline constexpr const char* kStyle = R"css(
:root {
  color-scheme: light dark;
  --page: #f4f5f7; --card: #fff; --ink: #1b2330; --dim: #626d7e; --rule: #e2e5ea;
  --blue: #2f6fde; --teal: #0d8a80; --violet: #7651d4; --amber: #c26a06; --red: #d3302f;
  --green: #1a7f45; --grey: #778294; --pink: #c83f8f;
}
@media (prefers-color-scheme: dark) {
  :root {
    --page: #10141b; --card: #191f29; --ink: #e6eaf0; --dim: #97a1b1; --rule: #2b3340;
    --blue: #6ba0fa; --teal: #35c2b4; --violet: #a98cf5; --amber: #f0a63c; --red: #f56d69;
    --green: #4fc584; --grey: #8f9aac; --pink: #ee7dbd;
  }
}
body { margin: 0; background: var(--page); color: var(--ink); font: 14px/1.45 Inter, system-ui, sans-serif; }
main { max-width: 1024px; margin: auto; padding: 24px; }
h1 { margin: 0; font-size: 26px; overflow-wrap: anywhere; }
h2 { margin: 0 0 12px; font-size: 15px; }
h3 { margin: 14px 0 6px; font-size: 13px; font-weight: 500; }
small, .lead, .note, th { color: var(--dim); font-weight: 400; }
.lead { margin: 4px 0 0; }
.note { margin: 6px 0 0; font-size: 12px; }
.alert { padding: 10px 14px; border-left: 3px solid var(--red); background: var(--card); overflow-wrap: anywhere; }
.verdict, .gap { margin: 0 0 12px; border-left-color: var(--amber); }
.gap { border-left-color: var(--grey); color: var(--dim); }
b { font-weight: 500; }
.verdict b { display: block; font-weight: 600; }
.badge { margin-left: 8px; padding: 2px 10px; border: 1px solid; border-radius: 99px; font-size: 13px; vertical-align: 4px; }
.completed { color: var(--green); }
.cancelled { color: var(--amber); }
.failed, .lost { color: var(--red); }

section, .tiles div { min-width: 0; padding: 16px 20px; border: 1px solid var(--rule); border-radius: 10px; background: var(--card); }
.tiles { display: grid; grid-template-columns: repeat(auto-fit, minmax(132px, 1fr)); gap: 12px; margin: 16px 0 12px; }
.tiles div { padding: 12px 14px; }
.tiles strong { display: block; font-size: 23px; font-weight: 600; }
.pair { display: grid; grid-template-columns: 7fr 5fr; gap: 12px; margin-bottom: 12px; }
main > section { margin-bottom: 12px; }
.sides { display: grid; grid-template-columns: 1fr 1fr; gap: 28px; align-items: start; }
@media (max-width: 860px) { .pair, .sides { grid-template-columns: 1fr; } }

table { width: 100%; border-collapse: collapse; font-size: 13px; font-variant-numeric: tabular-nums; }
th { text-align: left; }
td, th { padding: 4px 0; }
td + td, th + th { padding-left: 10px; }
td { border-top: 1px solid var(--rule); overflow-wrap: anywhere; }
.n { text-align: right; white-space: nowrap; }
.meter { width: 18%; }
.meter i { display: block; height: 7px; border-radius: 4px; background: var(--amber); }
.wide { width: 52%; }
td.why, th.why { padding-left: 28px; }
.steps { width: 36%; }
.steps i { display: block; min-width: 1px; height: 9px; border-radius: 2px; background: var(--ink); }
.stack { display: flex; min-width: 2px; height: 11px; border-radius: 3px; overflow: hidden; }
.keys { display: flex; flex-wrap: wrap; gap: 2px 16px; margin: 8px 0 0; font-size: 12px; color: var(--dim); }
.keys i { display: inline-block; width: 9px; height: 9px; margin-right: 6px; border-radius: 2px; }
.c0 { background: var(--blue); }
.c1 { background: var(--amber); }
.c2 { background: var(--teal); }
.c3 { background: var(--violet); }
.c4 { background: var(--pink); }
.c5 { background: var(--green); }
.c6 { background: var(--red); }
.c7 { background: var(--grey); }
.unexplained { background: repeating-linear-gradient(135deg, var(--grey) 0 2px, var(--rule) 2px 5px); }

svg { display: block; width: 100%; overflow: visible; font-size: 11.5px; }
text { fill: var(--dim); }
.title { fill: var(--ink); font-size: 13px; }
.mid { text-anchor: middle; }
.phase { fill: var(--card); font-weight: 600; }
.grid { stroke: var(--rule); }
.axis { stroke: var(--grey); }
.pause { stroke: var(--ink); }
.prepare, .finish { fill: var(--grey); }
.precopy { fill: var(--blue); }
.blackout { fill: var(--ink); }
.postcopy, .bar { fill: var(--violet); }
.cut { fill: var(--red); opacity: .16; }
.slow { fill: var(--amber); }
.contended { fill: var(--teal); }
.sent { color: var(--blue); }
.left, .floor { color: var(--teal); }
.faults { color: var(--violet); }
.stall { color: var(--amber); }
polygon { fill: currentColor; opacity: .18; }
polyline { fill: none; stroke: currentColor; stroke-width: 1.5; stroke-linejoin: round; }
.floor path, .quantile path { stroke: currentColor; stroke-width: 1.2; }
.floor path { stroke-dasharray: 4 3; }
.floor text, .quantile text { fill: currentColor; }
)css";

}  // namespace pageferry::cli
