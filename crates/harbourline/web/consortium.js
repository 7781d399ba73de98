// Every node, the buttons that stop it, and what becomes of the traffic meanwhile.

import { leavesItOpen } from "./api.js";
import { Chart } from "./charts.js";
import * as format from "./format.js";
import { GuardedButton } from "./guard.js";
import { Badge, Card, Failed, Heading, Loaded, Table, html, usePolled } from "./parts.js";
import { useState } from "./vendor/hooks.js";

const [SLOTS, SLOT_MS] = [60, 2000];

const STATES = { running: "good", waiting: "busy", paused: "warning", killed: "bad" };

const ROLES = [
  [
    "participant",
    "Participants",
    "A trade needs the nodes of its own parties and issuers, and no other.",
  ],
  ["sequencer", "Sequencers", "Trades need more than half. One that restarts must catch up first."],
  ["mediator", "Mediators", "Either one is enough."],
];

function Node({ node: { name, party, state, leader, waiting_for }, act }) {
  const [pause, kill] = [
    state === "paused" ? "Resume" : "Pause",
    state === "killed" ? "Start" : "Kill",
  ];
  const button = (action, disabled) => {
    const props = { "aria-label": `${action} ${name}`, disabled };
    const onPress = () => act(name, action.toLowerCase());
    return ["Pause", "Kill"].includes(action)
      ? html`<${GuardedButton} ...${props} question="${action} ${name}?" onPress=${onPress}>
          ${action}
        <//>`
      : html`<button ...${props} onClick=${onPress}>${action}</button>`;
  };
  return html`
    <li class="node ${state}" data-node=${name}>
      <div class="name">
        <strong>${party ?? name}</strong>
        <span class="quiet">${party ? name : leader && "leader"}</span>
      </div>
      <div title=${waiting_for && `For ${waiting_for}`}>
        <${Badge} tone=${STATES[state]}>${format.words(state.toUpperCase())}<//>
      </div>
      <div class="actions">${button(pause, state === "killed")} ${button(kill, false)}</div>
    </li>
  `;
}

/** A trade whose submitter got no answer may have committed. */
const isUnanswered = ({ problem }) => leavesItOpen({ code: problem });

function Rate({ outcomes, isStale }) {
  const perSecond = (isCounted) => {
    const values = Array(SLOTS).fill(0);
    for (const outcome of outcomes.filter((it) => isCounted(it) && it.age_ms < SLOTS * SLOT_MS)) {
      values[SLOTS - 1 - Math.floor(outcome.age_ms / SLOT_MS)] += 1000 / SLOT_MS;
    }
    return values;
  };
  const committed = perSecond((it) => !it.problem);
  const failed = perSecond((it) => it.problem && !isUnanswered(it));
  return html`
    <${Chart}
      title="The whole consortium"
      kind="bars"
      least=${6}
      label=${String}
      figure=${isStale ? "–" : committed.at(-1).toFixed(1)}
      caption="commits a second"
      series=${[
        { name: "Committed", tone: "accent", values: committed },
        { name: "Not committed", tone: "bad", values: failed },
        { name: "No answer", tone: "faint", values: perSecond(isUnanswered) },
      ]}
    />
  `;
}

function Kinds({ nodes, traffic: { kinds, outcomes } }) {
  const isDown = (party) => nodes.some((it) => it.party === party && it.state !== "running");
  const needs = (row) =>
    row.needs.map((it) => html`<span class="chip ${isDown(it) ? "down" : ""}">${it}</span> `);
  const latest = ({ index }) => {
    const last = outcomes.findLast((it) => it.kind === index);
    if (last && isUnanswered(last)) return html`<${Badge} tone="warning">No answer<//>`;
    return (
      last &&
      html`
        <${Badge} tone=${last.problem ? "bad" : "good"}>
          ${format.words(last.problem ?? "COMMITTED")}
        <//>
      `
    );
  };
  const columns = [
    { title: "Kind", kind: "lead", cell: (row) => row.title },
    { title: "Needs", cell: needs },
    { title: "Latest", kind: "latest", cell: latest },
  ];
  const rows = kinds.map((kind, index) => ({ ...kind, index }));
  return html`
    <${Card} title="Traffic">
      <${Table} columns=${columns} rows=${rows} rowKey=${(it) => it.index} />
    <//>
  `;
}

export function Consortium({ demo }) {
  const result = usePolled((signal) => demo("consortium", signal), [], 300);
  const [problem, setProblem] = useState();
  const act = (node, action) =>
    demo(`nodes/${node}/${action}`, undefined, {}).then(() => setProblem(), setProblem);
  const card = (node) => html`<${Node} key=${node.name} node=${node} act=${act} />`;
  const group = (nodes, [role, title, note]) => html`
    <section class="role ${role}" aria-label=${title}>
      <h2>${title}</h2>
      <p class="quiet">${note}</p>
      <ul>
        ${nodes.filter((it) => it.role === role).map(card)}
      </ul>
    </section>
  `;
  const show = (data) => html`
    <div class="roles">${ROLES.map((role) => group(data.nodes, role))}</div>
    <div class="traffic">
      <${Rate} outcomes=${data.traffic.outcomes} isStale=${!!result.problem} />
      <${Kinds} ...${data} />
    </div>
  `;
  return html`
    <${Heading}
      title="Consortium"
      note="Each node is a process. Pause freezes it, and Kill ends it without warning."
    />
    ${
      problem &&
      html`
        <${Failed}
          title=${leavesItOpen(problem) ? "Not confirmed. See the node below." : "That did not work"}
          problem=${problem}
        />
      `
    }
    <${Loaded} result=${result} what="the nodes">${show}<//>
  `;
}
