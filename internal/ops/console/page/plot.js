// Draws the last two minutes of some series into an <svg> of 600 by 200.

const frame = { left: 44, right: 596, top: 10, bottom: 176 };
const spanSeconds = 120;
const gridLines = 4;
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return element;
}

// Returns the least round step with which the grid reaches a value.
function gridStep(highest) {
  const least = Math.max((highest * 1.05) / gridLines, 1);
  const magnitude = 10 ** Math.floor(Math.log10(least));
  return magnitude * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * magnitude >= least);
}

// Splits samples into the runs of those that have a value.
function runs(samples, hasValue) {
  const found = [[]];
  for (const sample of samples) {
    if (hasValue(sample)) found.at(-1).push(sample);
    else found.push([]);
  }
  return found.filter((run) => run.length > 0);
}

// Plots the named fields of the samples. The last is drawn on top, and shaded.
export function plot(svg, samples, fields, hasValue = () => true) {
  const now = samples.at(-1)?.at_ms;
  const shown = samples.filter((sample) => now - sample.at_ms <= spanSeconds * 1000);
  const step = gridStep(Math.max(0, ...shown.flatMap((sample) => fields.map((field) => sample[field]))));
  const x = (secondsAgo) => frame.right - ((frame.right - frame.left) * secondsAgo) / spanSeconds;
  const y = (value) => frame.bottom - ((frame.bottom - frame.top) * value) / (step * gridLines);
  const xOf = (sample) => x((now - sample.at_ms) / 1000);

  const shapes = [];
  for (let value = 0; value <= step * gridLines; value += step) {
    shapes.push(shape("line", { x1: frame.left, x2: frame.right, y1: y(value), y2: y(value) }));
    shapes.push(shape("text", { x: frame.left - 8, y: y(value) + 4 }, compact.format(value)));
  }
  for (let ago = 0; ago < spanSeconds; ago += 30) {
    shapes.push(shape("text", { x: x(ago), y: frame.bottom + 18 }, ago ? `${ago} s ago` : "now"));
  }
  for (const field of fields) {
    for (const run of runs(shown, hasValue)) {
      const curve = `M${run.map((sample) => `${xOf(sample)} ${y(sample[field])}`).join("L")}h0`;
      if (field === fields.at(-1)) {
        shapes.push(shape("path", { class: `area ${field}`, d: `${curve}V${frame.bottom}H${xOf(run[0])}Z` }));
      }
      shapes.push(shape("path", { class: `curve ${field}`, d: curve }));
    }
  }
  svg.replaceChildren(...shapes);
}
