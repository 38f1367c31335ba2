// Back returns to where the user was in a list. The browser cannot do that, as a view's rows come later.

let entry = null;

const save = () => sessionStorage.setItem(`scroll ${entry}`, scrollY);

history.scrollRestoration = "manual";
addEventListener("pagehide", save);

/** Call it before a view is replaced, and call its result afterwards. */
export function noteScroll(main) {
  save();
  entry = history.state ?? crypto.randomUUID();
  history.replaceState(entry, "");
  const top = Number(sessionStorage.getItem(`scroll ${entry}`));
  return () => {
    main.style.minHeight = top ? `${top + innerHeight - main.offsetTop}px` : "";
    scrollTo(0, top);
  };
}
