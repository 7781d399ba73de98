// The button for anything that cannot be undone.
//
// Pages are live, so a button can appear, move or change its meaning while a click is on its way to
// something else. Two rules keep such a click from acting. A button that has just arrived is disabled
// for as long as a person takes to notice. And one that arrived under the pointer asks first, however
// much later the click comes, unless the pointer has been elsewhere since.

import { html } from "./parts.js";
import { useLayoutEffect, useRef, useState } from "./vendor/hooks.js";

const REACTION_MS = 500;
/** A table's columns shift by this much when a figure gains a digit, which misleads nobody. */
const TOLERANCE_PX = 10;

let pointer = { x: NaN, y: NaN };

/** Follows where one button is on the screen. */
class Position {
  /** @type {Set<Position>} */
  static all = new Set();

  /**
   * @param {HTMLElement} button
   * @param {(isSteady: boolean) => void} setSteady
   */
  constructor(button, setSteady) {
    this.button = button;
    this.setSteady = setSteady;
    this.box = button.getBoundingClientRect();
    this.arrive();
    Position.all.add(this);
  }

  arrive() {
    this.measure();
    this.cameUnderPointer = this.holdsPointer();
    this.setSteady(false);
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.setSteady(true), REACTION_MS);
  }

  measure() {
    this.box = this.button.getBoundingClientRect();
  }

  notePageChange() {
    const { x, y } = this.button.getBoundingClientRect();
    if (Math.hypot(x - this.box.x, y - this.box.y) > TOLERANCE_PX) this.arrive();
  }

  /** @returns {boolean} */
  holdsPointer() {
    const { left, right, top, bottom } = this.box;
    return left <= pointer.x && pointer.x <= right && top <= pointer.y && pointer.y <= bottom;
  }

  release() {
    clearTimeout(this.timer);
    Position.all.delete(this);
  }
}

/** @param {PointerEvent} event */
function notePointer({ clientX, clientY }) {
  pointer = { x: clientX, y: clientY };
  for (const position of Position.all) position.cameUnderPointer &&= position.holdsPointer();
}

addEventListener("pointermove", notePointer, true);
addEventListener("pointerdown", notePointer, true);
// A user who scrolls or resizes expects the buttons to move.
for (const type of ["scroll", "resize"]) {
  addEventListener(type, () => Position.all.forEach((it) => it.measure()));
}
new MutationObserver(() => Position.all.forEach((it) => it.notePageChange())).observe(
  document.body,
  { subtree: true, childList: true, characterData: true },
);

/**
 * A modal question. It opens in the half of the window where the pointer is not.
 *
 * @param {{question: string, answers: string[], onAnswer: (isYes: boolean) => void}} props
 */
function Question({ question, answers: [yes, no], onAnswer }) {
  const dialog = useRef(null);
  const [half] = useState(pointer.y < innerHeight / 2 ? "low" : "high");
  useLayoutEffect(() => dialog.current.showModal(), []);
  return html`
    <dialog
      ref=${dialog}
      class=${half}
      aria-label=${question}
      onClose=${() => onAnswer(dialog.current.returnValue === "yes")}
    >
      <p>${question}</p>
      <div class="actions">
        <button type="button" onClick=${() => dialog.current.close()}>${no}</button>
        <button type="button" class="danger" onClick=${() => dialog.current.close("yes")}>
          ${yes}
        </button>
      </div>
    </dialog>
  `;
}

/**
 * Any other property goes to the button itself.
 *
 * @param {object} props
 * @param {string} props.question What to ask if a press may not have been meant.
 * @param {unknown} [props.subject] The data that a press acts on, if the question does not say it all.
 * @param {string[]} [props.answers] The words for yes, and for no.
 * @param {boolean} [props.alwaysAsks]
 * @param {boolean} [props.disabled]
 * @param {() => void} props.onPress
 */
export function GuardedButton({
  question,
  subject,
  answers = ["Yes", "No"],
  alwaysAsks,
  disabled,
  onPress,
  ...rest
}) {
  const [button, position] = [useRef(null), useRef(null)];
  const [isSteady, setSteady] = useState(false);
  const [askedAbout, setAskedAbout] = useState(null);
  const meaning = JSON.stringify([question, subject]);
  useLayoutEffect(() => {
    setAskedAbout(null);
    const watched = (position.current = new Position(button.current, setSteady));
    return () => watched.release();
  }, [meaning]);

  /** @param {MouseEvent} event */
  const click = (event) => {
    event.preventDefault();
    const isByPointer = event.detail > 0;
    if (alwaysAsks || (isByPointer && position.current.cameUnderPointer)) setAskedAbout(meaning);
    else onPress();
  };
  /** @param {boolean} isYes */
  const onAnswer = (isYes) => {
    setAskedAbout(null);
    if (isYes && !disabled) onPress();
  };
  return html`
    <button
      type="button"
      ...${rest}
      ref=${button}
      disabled=${disabled || !isSteady}
      onClick=${click}
    />
    ${askedAbout === meaning && html`<${Question} ...${{ question, answers, onAnswer }} />`}
  `;
}
