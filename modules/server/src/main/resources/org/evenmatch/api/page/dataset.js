import { address, queryText } from "./address.js";
import { get, post } from "./api.js";

/** A URL has at most 8 KiB. */
const MOST_QUERY = 6000;

/** One data set: the addresses of its views, and its part of the API. */
export class Dataset {
  constructor(name) {
    this.name = name;
  }

  address(view, parameters) {
    return address(["catalogue", this.name, view], parameters);
  }

  get(path, parameters) {
    return get(`datasets/${this.name}/${path}`, parameters);
  }

  /** The number of the latest publication, once a standing order has published what is saved. */
  async settledPublication() {
    const { following } = await get("cluster");
    if (following.some((order) => order.dataset === this.name)) {
      const { change } = await this.get("follow");
      for (let waiting = true; waiting; ) {
        const { published, order } = await this.get("follow", { change, wait: 5 });
        waiting = !published && !order.halted;
      }
    }
    return (await this.get("published/summary")).publication;
  }

  decide(body, key) {
    return post(`datasets/${this.name}/overrides`, body, key);
  }

  /** The published records among these ids, by id. Their fields are a Map of lists. */
  async records(ids, marc = false) {
    if (ids.length > 1 && queryText({ record: ids }).length > MOST_QUERY) {
      const halves = [ids.slice(0, ids.length / 2), ids.slice(ids.length / 2)];
      return new Map((await Promise.all(halves.map((half) => this.records(half, marc)))).flatMap((half) => [...half]));
    }
    const { records } = ids.length ? await this.get("published/records", { record: ids, marc }) : { records: [] };
    return new Map(records.map((record) => [record.id, { ...record, fields: new Map(Object.entries(record.fields)) }]));
  }

  /** These records with their originals, in order. All must be published. */
  async wholeRecords(ids) {
    const found = await this.records(ids, true);
    const lacking = ids.find((id) => !found.has(id));
    if (lacking !== undefined) throw Object.assign(new Error(`The latest publication has no record “${lacking}”.`), { status: 404 });
    return ids.map((id) => found.get(id));
  }
}
