// The pages are made on the server. This only keeps the overview fresh, and helps with forms.
"use strict";

// A browser would drop the query of a GET form's action, and that is where the path is, byte for byte.
for (const form of document.querySelectorAll("form[data-go]")) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [page, query = ""] = form.getAttribute("action").split("?");
    const fields = new URLSearchParams([...new FormData(form)].filter(([, value]) => value));
    location.assign(`${page}?${fields}&${query}`); // of two values, the first counts
  });
}

// A second click would abandon the answer to the first, and show the refusal of the repeat in its place.
let sent = false;
addEventListener("pageshow", () => (sent = false));
for (const form of document.querySelectorAll("form[method=post]")) {
  form.addEventListener("submit", (event) => {
    if (sent) return event.preventDefault();
    sent = true;
    setTimeout(() => (sent = false), 20000); // The person may have stopped the load.
  });
}

// A listing cannot run backwards, but the browser knows where the last page began.
for (const button of document.querySelectorAll("[data-back]")) {
  button.hidden = !document.referrer.includes(location.pathname);
  button.addEventListener("click", () => history.back());
}

const live = document.getElementById("live");

async function refresh() {
  try {
    const answer = await fetch("live", { signal: AbortSignal.timeout(10000) });
    if (answer.redirected || answer.status === 403) return location.reload();
    if (answer.ok) live.innerHTML = await answer.text();
    document.getElementById("stale").hidden = answer.ok;
  } catch {
    document.getElementById("stale").hidden = false;
  }
  setTimeout(refresh, 2000);
}

if (live) setTimeout(refresh, 1000);

// The cookie is only for the session's home, so the root cannot know of it. Unlike a cookie, this storage is for one port.
// It comes last, since a browser may refuse storage.
if (document.getElementById("signout")) localStorage.setItem("home", new URL(".", location).pathname);
const resume = document.getElementById("resume");
const home = resume && localStorage.getItem("home");
if (home) {
  resume.href = home + resume.dataset.next;
  fetch(`${home}live`, { redirect: "manual" }).then((answer) => (resume.hidden = !answer.ok));
}
