// What an operator can do from the page.

import * as api from "./api.js";
import { $ } from "./dom.js";

// ask opens a dialog, and keeps it open, with the error, until act succeeds.
function ask(id, title, act) {
  const dialog = $(id), form = dialog.querySelector("form");
  const output = form.querySelector("output"), submit = form.querySelector("footer").lastChild;
  form.reset();
  output.textContent = "";
  form.querySelector("h3").textContent = title;
  form.querySelector(".cancel").onclick = () => dialog.close();
  form.onsubmit = async (event) => {
    event.preventDefault();
    submit.disabled = true;
    try {
      await act(Object.fromEntries(new FormData(form)));
      dialog.close();
    } catch (error) {
      output.textContent = error.message;
    }
    submit.disabled = false;
  };
  dialog.showModal();
}

export const askSwap = (log) =>
  ask("swap", `Swap ${log}`, ({ protocol, replicas }) => api.post(api.logPath(log, "swap"), { protocol, replicas: Number(replicas) }));

export const askRetire = (node) =>
  ask("retire", `Retire ${node}`, ({ name }) => {
    if (name !== node) throw new Error(`That is not ${node}.`);
    return api.post(api.retirePath(node));
  });

export const askToken = () => ask("token", "Access token", ({ token }) => api.setToken(token.trim()));
