// The JSON API of the node that served the page.

export const setToken = (token) => sessionStorage.setItem("token", token);

export const logPath = (log, call) => `logs/${encodeURIComponent(log)}/${call}`;

export const retirePath = (node) => `nodes/${encodeURIComponent(node)}/retire`;

async function request(method, path, body) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${path}`, {
    method,
    body: JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(method === "GET" ? 8000 : 35000),
  }).catch(() => {
    throw new Error("the node that served this page does not answer");
  });
  if (!response.ok) {
    const { error } = await response.json().catch(() => ({ error: { message: response.statusText } }));
    throw Object.assign(new Error(), error);
  }
  return response;
}

export const get = async (path) => (await request("GET", path)).json();

// With a revision, a request that lay in a paused node does not undo what the operator has done since.
export async function post(path, body) {
  const { revision } = await get("revision");
  return (await request("POST", `${path}?revision=${revision}`, body)).json();
}

export async function read(log, query) {
  const text = await (await request("GET", logPath(log, `entries?${new URLSearchParams(query)}`))).text();
  return text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
}
