// Draws what the server has gathered. Text from nodes is never treated as markup.

import { plot } from "./plot.js";

const refreshMS = 500;
const siteNames = ["a", "b", "c", "d", "e"];
const soundStates = new Set(["leading", "following", "serving"]);

const byId = (id) => document.getElementById(id);
const whole = (n) => (typeof n === "string" ? BigInt(n) : Math.round(n)).toLocaleString("en");
const count = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const roleOf = (group) => group.name.split("-")[0];

function duration(ms) {
  if (ms < 1000) return `${whole(ms)} ms`;
  if (ms < 10_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 120_000 ? `${whole(ms / 1000)} s` : `${whole(ms / 60_000)} min`;
}

function element(name, className, ...children) {
  const made = Object.assign(document.createElement(name), { className });
  made.append(...children);
  return made;
}

// Writes only what has changed, so that a screen reader does not repeat itself.
function write(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

function drawVerdict(level, label, summary) {
  byId("verdict").className = level;
  write("level", label);
  write("summary", summary);
}

function drawFigures({ status, history }) {
  const latest = history.at(-1);
  write("rate", latest ? whole(latest.confirmed) : "–");
  write("wait", latest?.p99_ms ? duration(latest.p99_ms) : "–");
  write("wait-note", latest?.p50_ms ? `median ${duration(latest.p50_ms)}` : "nothing confirmed just now");
  write("doubt", whole(status.in_doubt));
  write("doubt-note", status.in_doubt ? `the oldest for ${duration(status.oldest_doubt_ms)}` : "every payment is decided");
  write("coins", whole(status.coins));
  write("coins-note", `in ${count(status.groups.filter((group) => roleOf(group) === "shard").length, "shard")}`);
}

function drawAudit(audit) {
  byId("sums").hidden = !audit;
  byId("audit").className = audit ? (audit.balanced ? "healthy" : "critical") : "";
  write("audit", audit ? (audit.balanced ? "Balanced" : "Mismatch") : "None yet");
  write("audit-note", audit ? `${duration(Math.max(Date.now() - Date.parse(audit.at), 0))} ago` : "run kestrel audit");
  if (!audit) return;
  const sum = (text) => element("strong", "", whole(text));
  byId("sums").replaceChildren(
    `Audit ${audit.number} read ${count(audit.coins, "coin")} in ${duration(audit.took_ms)} and found `,
    sum(audit.unspent_value), " unspent, against ", sum(audit.minted), " minted less ", sum(audit.redeemed), " redeemed.",
  );
}

function drawDelays({ delays = [], slowest = "" }) {
  const cellsOf = (d) => [d.for, duration(d.mean_ms), duration(d.p99_ms), `${d.slowest} (${duration(d.slowest_mean_ms)})`];
  const drawDelay = (d) => element("tr", "", ...cellsOf(d).map((text) => element("td", "", text)));
  byId("delays").hidden = delays.length === 0;
  byId("delays").querySelector("tbody").replaceChildren(...delays.map(drawDelay));
  write("slowest", slowest);
}

async function press(button, path) {
  button.disabled = true;
  const response = await fetch(path, { method: "POST" }).catch(() => null);
  button.nextElementSibling.textContent = response ? await response.text() : "The console did not answer.";
  button.disabled = false;
}

function drawJobs({ status, controls }) {
  const drawJob = (job) => {
    const title = `Job ${job.number}: ${job.what}${job.called_off ? " (called off)" : ""}.`;
    return element("li", "", element("strong", "", title), ` Now ${job.step}${job.progress ? `: ${job.progress}` : ""}.`);
  };
  byId("jobs").replaceChildren(...status.jobs.map(drawJob));
  byId("add-shard").hidden = !controls;
  byId("work").hidden = !controls && status.jobs.length === 0;
}

function addSite(name) {
  const card = byId("site").content.firstElementChild.cloneNode(true);
  const button = card.querySelector("button");
  card.id = `site-${name}`;
  card.querySelector("h2").textContent = `Site ${name}`;
  button.addEventListener("click", () => press(button, `sites/${name}/${button.value}`));
  byId("sites").append(card);
}

function drawNode(group, site) {
  const node = element("i", `node ${group.states[site]}`, group.name[0] + group.name.split("-")[1]);
  node.title = `${group.name}-${siteNames[site]}: ${group.states[site]}`;
  return node;
}

function standingOf(states) {
  const leaders = states.filter((state) => state === "leading").length;
  if (states.every((state) => state === "silent")) return ["critical", "down"];
  if (states.includes("silent")) return ["degraded", "partly down"];
  if (!states.every((state) => soundStates.has(state))) return ["degraded", "catching up"];
  return ["healthy", leaders ? `leads ${count(leaders, "group")}` : "up"];
}

function drawSite({ status, controls }, site) {
  const card = byId(`site-${siteNames[site]}`);
  const [level, standing] = standingOf(status.groups.map((group) => group.states[site]));
  card.className = `site ${level}`;
  card.querySelector(".standing").textContent = standing;
  for (const row of card.querySelectorAll("dd")) {
    const groups = status.groups.filter((group) => roleOf(group) === row.dataset.role);
    row.replaceChildren(...groups.map((group) => drawNode(group, site)));
  }
  const [value, textContent] = standing === "down" ? ["start", "Bring back"] : ["stop", "Take down"];
  Object.assign(card.querySelector("button"), { hidden: !controls, value, textContent });
}

function draw(state) {
  const { status, history } = state;
  drawVerdict(status.level, status.level, status.summary);
  drawFigures(state);
  drawAudit(status.last_audit);
  drawJobs(state);
  drawDelays(status);
  siteNames.forEach((_, site) => drawSite(state, site));
  byId("problems").replaceChildren(
    ...status.problems.map((problem) => element("li", problem.level, element("strong", "", problem.what), " ", problem.remedy)),
  );
  write("reboots", status.reboots?.advice.join(" ") ?? "");
  plot(byId("rate-plot"), history, ["refused", "try_again", "confirmed"]);
  plot(byId("wait-plot"), history, ["p50_ms", "p99_ms"], (sample) => sample.p99_ms > 0);
}

async function refresh() {
  const state = await fetch("state", { signal: AbortSignal.timeout(3000) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(refresh, refreshMS);
  document.body.classList.toggle("stale", !state);
  if (state) draw(state);
  else drawVerdict("", "Unknown", "The console's own server is not answering. What is shown is out of date.");
}

siteNames.forEach(addSite);
byId("add-shard").addEventListener("click", (event) => press(event.target, "shards"));
refresh();
