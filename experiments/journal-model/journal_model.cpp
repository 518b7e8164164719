// Bounded model of the rules in docs/internals/journal-protocol.md. README.md lists options and abstractions.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <random>
#include <string>
#include <vector>

#ifndef SERVER_COUNT
#define SERVER_COUNT 3
#endif
#ifndef LIST_COUNT
#define LIST_COUNT 1
#endif
using u8 = uint8_t;
using u64 = uint64_t;
constexpr int N = SERVER_COUNT, F = N / 2;
constexpr int MAX_WRITERS = 4, MAX_LOG_LENGTH = 7;

// Bounds and features, then mutations. Each is set on the command line as name=value.
#define OPTIONS(X) \
  X(writer_admission, 0) X(writers, 2) X(edits, 1) X(restarts, 1) X(disk_copies, 0) X(reads, 0) \
  X(tail, 0) X(finalize, 0) X(max_incarnation, 3) X(max_stale_servers, F) \
  X(max_states, 40000000) X(walks, 0) X(steps, 150) X(seed, 1) X(replay, 0) X(empty_disks_only, 0) \
  X(power_losses, 0) X(check_recovery, 0) X(stop_at_violation, 0) \
  X(no_epoch_start, 0) X(no_confirm, 0) X(vote_at_once, 0) X(no_incarnations, 0) \
  X(check_on_arrival_only, 0) X(ignore_own_disk, 0) X(no_vector_adoption, 0) \
  X(rejoin_counts_superseded, 0) X(rejoin_from_voters_only, 0) X(mark_txid_only, 0) \
  X(mark_without_vector, 0) X(mark_while_recovering, 0) X(delayed_truncate, 0) \
  X(tail_without_match, 0) X(reply_from_overlay, 0) X(no_claim_confirm, 0) \
  X(no_admission_confirm, 0) X(admit_at_commit_txid, 0) X(promise_omits_pending_append, 0) \
  X(claim_from_voters_only, 0) X(claim_from_all_but_one, 0) X(keep_other_connections, 0) \
  X(standby_reads, 0) X(standby_commit_txids, 0) X(standby_minority, 0) X(standby_counts_recovering, 0) \
  X(standby_lowest_position, 0) X(standby_joins_round, 0) X(active_reads_unpublished, 0) \
  X(members, N) X(changes, 0) X(change_without_stamp, 0) X(change_before_stored, 0) X(change_before_synced, 0) \
  X(change_two_servers, 0) X(claim_ignores_newer_list, 0) X(standby_ignores_newer_list, 0) X(mark_without_list, 0) \
  X(admit_without_list, 0) X(count_other_servers, 0) X(claim_ignores_data_lost, 0)
#define DECLARE_OPTION(name, value) int name = value;
struct Options { OPTIONS(DECLARE_OPTION) } options;

enum Invariant { P1, P2_UNIQUE_EPOCH, P2_FENCING, P3, STANDBY, FINALIZED_TRUNCATED, FINALIZED_EXTENDED, INVARIANT_COUNT };
const char* INVARIANT_NAMES[] = {"P1", "P2_UNIQUE_EPOCH", "P2_FENCING", "P3", "STANDBY", "FINALIZED_TRUNCATED", "FINALIZED_EXTENDED"};

#define ACTIONS(X) \
  X(START_CLAIM) X(PROMISE) X(PROMISE_REPLY_LOST) X(CONFIRM_CLAIM) X(CREATE_EDIT) X(TRUNCATE) \
  X(DELAYED_TRUNCATE) X(FINALIZE) X(APPEND) X(ACKNOWLEDGE) X(ANNOUNCE_COMMIT) X(START_READ) \
  X(CONFIRM_READ) X(COPY_DISK) X(RESTART_INTACT) X(RESTART_OLD) X(REBOOT_INTACT) X(REBOOT_OLD) \
  X(REBOOT_EMPTY) X(QUERY_PEER) X(RAISE_INCARNATION) X(COPY_PEER_LOG) X(BECOME_VOTER) \
  X(START_ADMISSION) X(CONFIRM_ADMISSION) X(POWER_LOSS) X(START_SYNC) X(FINISH_SYNC) \
  X(PUBLISH) X(START_STANDBY_READ) X(REPORT_POSITION) X(STAMP_LIST) X(CHANGE_LIST) X(STORE_LIST) X(ACKNOWLEDGE_LIST)
#define DECLARE_ACTION(name) name,
#define NAME_ACTION(name) #name,
enum ActionType { ACTIONS(DECLARE_ACTION) ACTION_COUNT };
const char* ACTION_NAMES[] = {ACTIONS(NAME_ACTION)};
struct Action { ActionType type; int writer = -1, server = -1, peer = -1, list = -1; };

// A record is 1 + 2 * writer index for an epoch start and 2 + 2 * writer index for an edit.
struct Log { u8 length, records[MAX_LOG_LENGTH]; };
// A member list is an index into Global::lists. Server::is_member holds its members.
struct ListVersion { u8 epoch, sequence; };
struct Disk { u8 promised; Log log; u8 list, data_lost; };
enum Reply : u8 { NO_REPLY, FROM_RECOVERING, FROM_VOTER, FROM_DATA_LOST };
enum Admission : u8 { NOT_REQUESTED, PENDING, APPROVED };
enum Phase : u8 { IDLE, CLAIMING, CONFIRMING_CLAIM, WRITING };
// One writer's state about one server.
struct Link { u8 promise, same_connection, confirmed, read_confirmed, acknowledged, incarnation, admission, admission_txid, admission_list, list_stored; Log log; };
struct Server {
  Disk disk, old_disk, peer_best;
  u8 voter, stale, has_old_disk, copying, commit_txid, finalized_txid, pending_txid, position_reported, is_member[LIST_COUNT];
  Link links[MAX_WRITERS];
};
// pairs[j][p] is server j's state about server p.
struct Pair { u8 incarnation, old_incarnation, reported_incarnation, reply; };
struct Writer { u8 phase, epoch, start_txid, commit_txid, serving, first_fenced_txid, reading, read_min_txid; Log log; u8 published_txid, read_wait_txid, list, list_txid, list_committed; };
struct Global {
  Writer writers[MAX_WRITERS];
  Log committed, observed;
  u8 edit_count, restart_count, copy_count, read_count, power_loss_count;
  // visible_txid is the last edit that an active has published or a standby may have received.
  u8 visible_txid, standby_read_count, standby_reading, standby_min_txid, target_epoch, target_txid;
  ListVersion lists[LIST_COUNT];
  u8 last_list, committed_list, change_count, standby_list;
};
struct State { Global global; Server servers[N]; Pair pairs[N][N]; u8 violations; };

int get_epoch(const State& s, u8 record) { return s.global.writers[(record - 1) / 2].epoch; }
int get_rank(const State& s, const Log& log) { return log.length ? get_epoch(s, log.records[log.length - 1]) * 16 + log.length : 0; }
void truncate_log(Log& log, int length) { while (log.length > length) log.records[--log.length] = 0; }
void append_record(Log& log, u8 record) { log.records[log.length++] = record; }
bool has_prefix(const Log& log, const Log& other, int length) { return log.length >= length && !memcmp(log.records, other.records, length); }
void flag_violation(State& s, Invariant invariant) { s.violations |= 1 << invariant; }

// The protocol compares only (txid, epoch); the invariants compare record identities.
int get_match_txid(const State& s, const Log& a, const Log& b) {
  int txid = std::min(a.length, b.length);
  while (txid && get_epoch(s, a.records[txid - 1]) != get_epoch(s, b.records[txid - 1])) txid--;
  return txid;
}

int get_last_edit_txid(const Log& log) {
  int txid = log.length;
  while (txid && log.records[txid - 1] % 2) txid--;
  return txid;
}

template <class Predicate> int count_servers(Predicate predicate) {
  int count = 0;
  for (int j = 0; j < N; j++) count += predicate(j) ? 1 : 0;
  return count;
}

template <class Predicate> int count_members(const State& s, int list, Predicate predicate) {
  return count_servers([&](int j) { return s.servers[j].is_member[list] && predicate(j); });
}
int get_size(const State& s, int list) { return count_members(s, list, [](int) { return true; }); }
int get_majority(const State& s, int list) { return get_size(s, list) / 2 + 1; }
template <class Predicate> bool is_majority(const State& s, int list, Predicate predicate) {
  return (options.count_other_servers ? count_servers(predicate) : count_members(s, list, predicate)) >= get_majority(s, list);
}
bool is_newer(const State& s, int list, int other) {
  auto get_order = [&](int index) { return s.global.lists[index].epoch * 16 + s.global.lists[index].sequence; };
  return get_order(list) > get_order(other);
}

// At most f members of each list have lost data. Any number of the members of a superseded list may have an empty disk.
bool is_within_fault_bound(const State& s) {
  for (int list = 0; list <= s.global.last_list && options.changes; list++) {
    if (count_members(s, list, [&](int j) { return s.servers[j].stale; }) <= get_size(s, list) - get_majority(s, list)) continue;
    if (!is_newer(s, s.global.committed_list, list)) return false;
    if (count_members(s, list, [&](int j) { return s.servers[j].stale && !s.servers[j].disk.data_lost; })) return false;
  }
  return true;
}

// P1: for each list, any majority of voters, and the set of all servers, recovers every committed edit.
void check_state(State& s) {
  const Log& committed = s.global.committed;
  int edit_txid = get_last_edit_txid(committed);
  for (const Server& server : s.servers) {
    const Log& log = server.disk.log;
    if (!has_prefix(committed, log, std::min(server.commit_txid, log.length))) flag_violation(s, STANDBY);
    if (has_prefix(log, committed, edit_txid)) continue;
    for (int list = 0; list <= s.global.last_list; list++) {
      auto is_not_better = [&](int p) {
        const Disk& disk = s.servers[p].disk;
        return get_rank(s, disk.log) <= get_rank(s, log) && (options.claim_ignores_newer_list || !is_newer(s, disk.list, list));
      };
      bool has_voters = server.voter && is_majority(s, list, [&](int p) { return s.servers[p].voter && is_not_better(p); });
      bool has_all = count_members(s, list, is_not_better) == get_size(s, list) &&
                     (options.claim_ignores_data_lost || is_majority(s, list, [&](int p) { return !s.servers[p].disk.data_lost; }));
      if (has_voters || has_all) flag_violation(s, P1);
    }
  }
  if (!has_prefix(committed, s.global.observed, std::min(committed.length, s.global.observed.length))) flag_violation(s, P3);
}

// Merges server j's incarnation vector into writer w. Returns false if j's reply is superseded.
bool merge_incarnations(State& s, int w, int j) {
  if (options.writer_admission || options.no_incarnations) return true;
  for (int p = 0; p < N; p++) {
    Link& link = s.servers[p].links[w];
    if (s.pairs[j][p].incarnation <= link.incarnation) continue;
    if (!options.check_on_arrival_only) link = {};
    link.incarnation = s.pairs[j][p].incarnation;
  }
  return s.pairs[j][j].incarnation >= s.servers[j].links[w].incarnation;
}

void finish_claim(State& s, int w) {
  Writer& writer = s.global.writers[w];
  for (const Writer& other : s.global.writers)
    if (other.phase == WRITING && other.epoch == writer.epoch) flag_violation(s, P2_UNIQUE_EPOCH);
  for (const Server& server : s.servers)
    if (get_rank(s, server.links[w].log) > get_rank(s, writer.log)) writer.log = server.links[w].log;
  if (!options.no_epoch_start) append_record(writer.log, 1 + 2 * w);
  writer.start_txid = writer.log.length;
  writer.phase = WRITING;
  for (Server& server : s.servers) {
    Link previous = server.links[w], &link = server.links[w];
    link = {};
    link.incarnation = previous.incarnation;
    if (previous.promise && previous.promise != FROM_VOTER && previous.same_connection && !server.voter) {
      link.admission = APPROVED;
      link.admission_list = writer.list;
      link.admission_txid = writer.log.length;
    }
  }
}

void advance_commit(State& s, int w) {
  Writer& writer = s.global.writers[w];
  for (int txid = writer.log.length; txid > writer.commit_txid && txid >= writer.start_txid; txid--) {
    if (!is_majority(s, writer.list, [&](int j) { return s.servers[j].links[w].acknowledged >= txid; })) continue;
    writer.commit_txid = txid;
    writer.serving = 1;
    Log& committed = s.global.committed;
    if (!has_prefix(writer.log, committed, std::min<int>(txid, committed.length))) flag_violation(s, P1);
    else if (txid > committed.length) { committed = writer.log; truncate_log(committed, txid); }
    if (writer.first_fenced_txid && txid >= writer.first_fenced_txid) flag_violation(s, P2_FENCING);
    for (Server& server : s.servers)
      if (server.links[w].acknowledged <= txid) server.links[w].acknowledged = 0;
  }
}

void finish_read(State& s, int w) {
  Writer& writer = s.global.writers[w];
  if (writer.commit_txid < writer.read_min_txid || !has_prefix(s.global.committed, writer.log, writer.commit_txid)) flag_violation(s, P3);
  if (options.standby_reads && std::max({writer.start_txid, writer.published_txid, writer.read_wait_txid}) < writer.read_min_txid) flag_violation(s, P3);
  if (options.reply_from_overlay) s.global.observed = writer.log;
  writer.reading = writer.read_min_txid = writer.read_wait_txid = 0;
  for (Server& server : s.servers) server.links[w].read_confirmed = 0;
}

void make_visible(State& s, Log log, int txid) {
  truncate_log(log, txid);
  if (options.standby_reads) s.global.visible_txid = std::max<int>(s.global.visible_txid, get_last_edit_txid(log));
}

// The standby may answer from any committed prefix at or above the target, so the shortest is checked.
void report_position(State& s, int j) {
  Global& global = s.global;
  Log log = s.servers[j].disk.log;
  if (options.standby_commit_txids) truncate_log(log, s.servers[j].commit_txid);
  s.servers[j].position_reported = 1;
  int count = count_servers([&](int p) { return s.servers[p].position_reported; });
  int rank = get_rank(s, log), target = global.target_epoch * 16 + global.target_txid;
  target = options.standby_lowest_position && count > 1 ? std::min(target, rank) : std::max(target, rank);
  global.target_epoch = target / 16;
  global.target_txid = target % 16;
  if (count < get_majority(s, global.standby_list) - options.standby_minority) return;
  Log prefix = global.committed;
  truncate_log(prefix, std::max(0, (options.standby_joins_round ? global.visible_txid : global.standby_min_txid) - 1));
  if (prefix.length && get_rank(s, prefix) >= target) flag_violation(s, P3);
  global.standby_reading = global.standby_list = global.standby_min_txid = global.target_epoch = global.target_txid = 0;
  for (Server& server : s.servers) server.position_reported = 0;
}

void clear_peer_replies(State& s, int j) {
  s.servers[j].peer_best = {};
  s.servers[j].copying = 0;
  for (Pair& pair : s.pairs[j]) pair.reply = pair.reported_incarnation = 0;
}

void make_voter(State& s, int j) {
  clear_peer_replies(s, j);
  s.servers[j].voter = 1;
  s.servers[j].stale = s.servers[j].disk.data_lost = 0;
  for (Link& link : s.servers[j].links) link.admission = link.admission_txid = link.admission_list = 0;
}

// A server has one writer connection. Without this rule, two candidates can win the same epoch.
void close_other_connections(State& s, int w, int j) {
  for (int other = 0; other < MAX_WRITERS && !options.keep_other_connections; other++)
    if (other != w) s.servers[j].links[other].same_connection = 0;
}

// The tmpfs mark equals the disk before the restart and exists only while the server is a voter.
void restart_server(State& s, int j, ActionType type) {
  Server& server = s.servers[j];
  const Disk mark = server.disk;
  bool has_mark = (type == RESTART_INTACT || type == RESTART_OLD) && (server.voter || options.mark_while_recovering);
  bool vector_changed = false;
  if (type != RESTART_INTACT && type != REBOOT_INTACT) {
    server.disk = type == REBOOT_EMPTY ? Disk{0, {}, 0, options.changes > 0} : server.old_disk;
    for (Pair& pair : s.pairs[j]) {
      u8 restored = type == REBOOT_EMPTY ? 0 : pair.old_incarnation;
      vector_changed |= restored != pair.incarnation;
      pair.incarnation = restored;
    }
    server.stale |= vector_changed || memcmp(&mark, &server.disk, sizeof mark);
  }
  bool log_reached = options.mark_txid_only ? server.disk.log.length >= mark.log.length
                                            : get_match_txid(s, server.disk.log, mark.log) == mark.log.length;
  server.voter = options.vote_at_once || (has_mark && log_reached && server.disk.promised >= mark.promised &&
                                          !server.disk.data_lost && (options.mark_without_list || !is_newer(s, mark.list, server.disk.list)) &&
                                          (!vector_changed || options.mark_without_vector));
  if (server.voter && !options.vote_at_once) server.stale = 0;
  server.commit_txid = server.pending_txid = 0;
  clear_peer_replies(s, j);
  // Replies that writers have already counted stay counted: writers do not observe the restart.
  for (Link& link : server.links) link.same_connection = link.admission = link.admission_txid = link.admission_list = 0;
  if (!server.voter && !options.writer_admission && !options.no_incarnations) s.pairs[j][j].incarnation++;
}

void reboot_all_servers(State& s) {
  for (int j = 0; j < N; j++) restart_server(s, j, REBOOT_INTACT);
  s.global.power_loss_count++;
}

// Peer p syncs server j's new incarnation and then returns its promise, log and incarnation vector.
void query_peer(State& s, int j, int p) {
  Server& server = s.servers[j];
  s.pairs[p][j].incarnation = s.pairs[j][j].incarnation;
  for (int q = 0; q < N; q++) {
    Pair& pair = s.pairs[j][q];
    if (q == j || s.pairs[p][q].incarnation <= pair.reported_incarnation) continue;
    pair.reported_incarnation = s.pairs[p][q].incarnation;
    if (!options.rejoin_counts_superseded) pair.reply = NO_REPLY;
    if (!options.no_vector_adoption) pair.incarnation = std::max(pair.incarnation, pair.reported_incarnation);
  }
  if (options.rejoin_counts_superseded || s.pairs[p][p].incarnation >= s.pairs[j][p].reported_incarnation)
    s.pairs[j][p].reply = s.servers[p].voter ? FROM_VOTER : FROM_RECOVERING;
  auto merge_disk = [&](const Disk& disk) {
    server.peer_best.promised = std::max(server.peer_best.promised, disk.promised);
    if (get_rank(s, disk.log) > get_rank(s, server.peer_best.log)) server.peer_best.log = disk.log;
  };
  merge_disk(s.servers[p].disk);
  bool has_voters = is_majority(s, 0, [&](int q) { return s.pairs[j][q].reply == FROM_VOTER; });
  bool has_all = !options.rejoin_from_voters_only && count_servers([&](int q) { return s.pairs[j][q].reply; }) == N - 1;
  if (!has_voters && !has_all) return;
  if (!options.ignore_own_disk) merge_disk(server.disk);
  server.disk.promised = server.peer_best.promised;
  server.copying = 1;
  for (Pair& pair : s.pairs[j]) pair.reply = pair.reported_incarnation = 0;
}

// Issues the writer's next list, which differs from its current one in the servers j and p, if they are not -1.
void issue_list(State& s, int w, int j, int p) {
  Writer& writer = s.global.writers[w];
  const ListVersion previous = s.global.lists[writer.list];
  int list = ++s.global.last_list;
  s.global.lists[list] = {writer.epoch, u8(previous.epoch == writer.epoch ? previous.sequence + 1 : 0)};
  for (int q = 0; q < N; q++) {
    s.servers[q].is_member[list] = s.servers[q].is_member[writer.list] != (q == j || q == p);
    s.servers[q].links[w].list_stored = 0;
  }
  s.global.change_count += j >= 0;
  writer.list = list;
  writer.list_txid = std::max(writer.commit_txid, writer.start_txid);
  writer.list_committed = 0;
}

void acknowledge_list(State& s, int w, int j) {
  Writer& writer = s.global.writers[w];
  s.servers[j].links[w].list_stored = 1;
  if (!is_majority(s, writer.list, [&](int p) { return s.servers[p].links[w].list_stored; })) return;
  for (Server& server : s.servers) server.links[w].list_stored = 0;
  writer.list_txid = 0;
  writer.list_committed = 1;
  if (is_newer(s, writer.list, s.global.committed_list)) s.global.committed_list = writer.list;
}

// A writer changes only a list that it has issued in its own epoch and committed.
template <class Visitor> void visit_list_actions(const State& s, int w, Visitor& visit) {
  const Writer& writer = s.global.writers[w];
  if (writer.phase != WRITING || s.global.change_count == options.changes || s.global.last_list + 1 == LIST_COUNT) return;
  bool is_stamped = writer.list_txid || writer.list_committed;
  if (!is_stamped && !options.change_without_stamp) visit({STAMP_LIST, w}, [&](State& t) { issue_list(t, w, -1, -1); });
  if (!writer.list_committed && (is_stamped || !options.change_without_stamp || !writer.serving)) return;
  for (int j = 0; j < N; j++)
    for (int p = -1; p < (options.change_two_servers ? j : 0); p++) {
      State next = s;
      issue_list(next, w, j, p);
      if (get_size(next, next.global.last_list) && is_within_fault_bound(next)) visit({CHANGE_LIST, w, j, p}, [&](State& t) { t = next; });
    }
}

// visit(action, effect) is called for each enabled action; effect(t) changes a copy t of s.
template <class Visitor> void visit_link_actions(const State& s, int w, int j, Visitor& visit) {
  const Writer& writer = s.global.writers[w];
  const Server& server = s.servers[j];
  const Link& link = server.links[w];
  if (writer.epoch < server.disk.promised || (!server.voter && !options.writer_admission)) return;
  if (writer.epoch > server.disk.promised) {
    visit({PROMISE_REPLY_LOST, w, j}, [&](State& t) { t.servers[j].disk.promised = writer.epoch; });
    bool is_counted = server.is_member[writer.list] && (options.claim_ignores_newer_list || !is_newer(s, server.disk.list, writer.list));
    if (writer.phase == CLAIMING && is_counted) visit({PROMISE, w, j}, [&](State& t) {
      t.servers[j].disk.promised = writer.epoch;
      if (!merge_incarnations(t, w, j)) return;
      Link& next = t.servers[j].links[w];
      next.promise = server.voter ? FROM_VOTER : server.disk.data_lost ? FROM_DATA_LOST : FROM_RECOVERING;
      next.same_connection = options.writer_admission;
      next.log = server.disk.log;
      bool has_voters = is_majority(t, writer.list, [&](int p) { return t.servers[p].links[w].promise == FROM_VOTER; });
      bool has_all = count_servers([&](int p) { return t.servers[p].links[w].promise; }) >= get_size(t, writer.list) - options.claim_from_all_but_one &&
                     (options.claim_ignores_data_lost || is_majority(t, writer.list, [&](int p) { return t.servers[p].links[w].promise != FROM_DATA_LOST; }));
      if (!has_voters && (!has_all || options.claim_from_voters_only)) return;
      if (options.writer_admission && !options.no_claim_confirm) t.global.writers[w].phase = CONFIRMING_CLAIM;
      else finish_claim(t, w);
    });
  }
  if (writer.phase == CONFIRMING_CLAIM && link.same_connection && !link.confirmed) visit({CONFIRM_CLAIM, w, j}, [&](State& t) {
    t.servers[j].links[w].confirmed = 1;
    if (!count_servers([&](int p) { return t.servers[p].links[w].promise && !t.servers[p].links[w].confirmed; })) finish_claim(t, w);
  });
  if (writer.phase != WRITING) return;
  if (server.voter && writer.reading && !link.read_confirmed) visit({CONFIRM_READ, w, j}, [&](State& t) {
    if (!merge_incarnations(t, w, j)) return;
    t.servers[j].links[w].read_confirmed = 1;
    if (is_majority(t, writer.list, [&](int p) { return t.servers[p].links[w].read_confirmed; })) finish_read(t, w);
  });
  if (!server.voter && link.admission == NOT_REQUESTED) visit({START_ADMISSION, w, j}, [&](State& t) {
    for (Server& other : t.servers) other.links[w].confirmed = 0;
    t.servers[j].links[w].admission = options.no_admission_confirm ? APPROVED : PENDING;
    t.servers[j].links[w].admission_list = writer.list;
    t.servers[j].links[w].admission_txid = options.admit_at_commit_txid ? std::max(writer.commit_txid, writer.start_txid) : writer.log.length;
  });
  if (server.voter && !link.confirmed && count_servers([&](int p) { return s.servers[p].links[w].admission == PENDING; }))
    visit({CONFIRM_ADMISSION, w, j}, [&](State& t) {
      t.servers[j].links[w].confirmed = 1;
      if (!is_majority(t, writer.list, [&](int p) { return t.servers[p].links[w].confirmed; })) return;
      for (Server& other : t.servers) {
        other.links[w].confirmed = 0;
        if (other.links[w].admission == PENDING) other.links[w].admission = APPROVED;
      }
    });
  if (writer.epoch != server.disk.promised) return;
  int match = get_match_txid(s, server.disk.log, writer.log);
  if (match < server.disk.log.length) visit({TRUNCATE, w, j}, [&](State& t) {
    if (match < server.finalized_txid) { flag_violation(t, FINALIZED_TRUNCATED); t.servers[j].finalized_txid = 0; }
    truncate_log(t.servers[j].disk.log, match);
  });
  else if (options.finalize && w > 0 && match == writer.start_txid - 1 && server.finalized_txid != match)
    visit({FINALIZE, w, j}, [&](State& t) { t.servers[j].finalized_txid = match; });
  else if (match < writer.log.length) visit({APPEND, w, j}, [&](State& t) {
    if (match && match == server.finalized_txid && writer.log.records[match] % 2 == 0) flag_violation(t, FINALIZED_EXTENDED);
    append_record(t.servers[j].disk.log, writer.log.records[match]);
    close_other_connections(t, w, j);
  });
  if (options.delayed_truncate && w > 0 && match >= writer.start_txid)
    visit({DELAYED_TRUNCATE, w, j}, [&](State& t) { truncate_log(t.servers[j].disk.log, writer.start_txid - 1); });
  if (is_newer(s, writer.list, server.disk.list))
    visit({STORE_LIST, w, j}, [&](State& t) { t.servers[j].disk.list = writer.list; close_other_connections(t, w, j); });
  if (writer.list_txid && !link.list_stored && server.is_member[writer.list] && server.voter &&
      (server.disk.list == writer.list || options.change_before_stored) && (match >= writer.list_txid || options.change_before_synced))
    visit({ACKNOWLEDGE_LIST, w, j}, [&](State& t) { acknowledge_list(t, w, j); });
  if (!server.voter) {
    if (link.admission == APPROVED && match >= link.admission_txid && (options.admit_without_list || !is_newer(s, link.admission_list, server.disk.list)))
      visit({BECOME_VOTER, w, j}, [&](State& t) { make_voter(t, j); close_other_connections(t, w, j); });
    return;
  }
  if (match >= writer.start_txid && match > link.acknowledged && match > writer.commit_txid) visit({ACKNOWLEDGE, w, j}, [&](State& t) {
    if (!merge_incarnations(t, w, j)) return;
    t.servers[j].links[w].acknowledged = match;
    advance_commit(t, w);
  });
  int push_txid = options.tail_without_match ? writer.commit_txid : std::min<int>(writer.commit_txid, match);
  if (options.tail && push_txid > std::max<int>(1, server.commit_txid))
    visit({ANNOUNCE_COMMIT, w, j}, [&](State& t) { t.servers[j].commit_txid = push_txid; make_visible(t, writer.log, push_txid); });
}

// Mutation: W1's append is accepted before a promise, but is synced and acknowledged after it.
template <class Visitor> void visit_pending_append_actions(const State& s, int j, Visitor& visit) {
  const Writer& writer = s.global.writers[0];
  const Server& server = s.servers[j];
  int length = server.disk.log.length;
  if (!server.voter || length >= writer.log.length || !has_prefix(writer.log, server.disk.log, length)) return;
  if (!server.pending_txid && server.disk.promised == writer.epoch)
    visit({START_SYNC, 0, j}, [&](State& t) { t.servers[j].pending_txid = length + 1; });
  if (server.pending_txid == length + 1) visit({FINISH_SYNC, 0, j}, [&](State& t) {
    append_record(t.servers[j].disk.log, writer.log.records[length]);
    t.servers[j].pending_txid = 0;
    t.servers[j].links[0].acknowledged = length + 1;
    advance_commit(t, 0);
  });
}

template <class Visitor> void visit_server_actions(const State& s, int j, Visitor& visit) {
  const Server& server = s.servers[j];
  if (s.global.restart_count < options.restarts) {
    if (s.global.copy_count < options.disk_copies) visit({COPY_DISK, -1, j}, [&](State& t) {
      t.servers[j].old_disk = server.disk;
      t.servers[j].has_old_disk = 1;
      for (Pair& pair : t.pairs[j]) pair.old_incarnation = pair.incarnation;
      t.global.copy_count++;
    });
    bool may_lose_state = options.changes || count_servers([&](int p) { return p != j && s.servers[p].stale; }) < options.max_stale_servers;
    for (ActionType type : {RESTART_INTACT, RESTART_OLD, REBOOT_INTACT, REBOOT_OLD, REBOOT_EMPTY}) {
      if (options.empty_disks_only && type != REBOOT_EMPTY) continue;
      bool uses_old_disk = type == RESTART_OLD || type == REBOOT_OLD;
      if ((uses_old_disk && !server.has_old_disk) || ((uses_old_disk || type == REBOOT_EMPTY) && !may_lose_state)) continue;
      if (options.changes && (uses_old_disk || type == REBOOT_EMPTY)) {
        State next = s;
        restart_server(next, j, type);
        if (!is_within_fault_bound(next)) continue;
      }
      visit({type, -1, j}, [&](State& t) {
        restart_server(t, j, type);
        if (++t.global.restart_count < options.restarts) return;
        // No restart remains, so the disk copies are unreachable; clearing them merges equal states.
        t.global.copy_count = 0;
        for (Server& other : t.servers) { other.old_disk = {}; other.has_old_disk = 0; }
        for (auto& row : t.pairs) for (Pair& pair : row) pair.old_incarnation = 0;
      });
    }
  }
  if (s.global.standby_reading && !server.position_reported && (server.voter || options.standby_counts_recovering) &&
      server.is_member[s.global.standby_list] && (options.standby_ignores_newer_list || !is_newer(s, server.disk.list, s.global.standby_list)))
    visit({REPORT_POSITION, -1, j}, [&](State& t) { report_position(t, j); });
  if (server.voter || options.writer_admission) return;
  if (server.copying) {
    const Log& source = server.peer_best.log;
    int match = get_match_txid(s, server.disk.log, source);
    if (match < server.disk.log.length) visit({COPY_PEER_LOG, -1, j}, [&](State& t) { truncate_log(t.servers[j].disk.log, match); });
    else if (match < source.length) visit({COPY_PEER_LOG, -1, j}, [&](State& t) { append_record(t.servers[j].disk.log, source.records[match]); });
    else visit({BECOME_VOTER, -1, j}, [&](State& t) { make_voter(t, j); });
    return;
  }
  for (int p = 0; p < N; p++) {
    if (p == j || s.pairs[j][p].reply) continue;
    int known = s.pairs[p][j].incarnation;
    if (options.no_incarnations || known < s.pairs[j][j].incarnation) visit({QUERY_PEER, -1, j, p}, [&](State& t) { query_peer(t, j, p); });
    else if (known < options.max_incarnation)
      visit({RAISE_INCARNATION, -1, j, p}, [&](State& t) { clear_peer_replies(t, j); t.pairs[j][j].incarnation = known + 1; });
  }
}

template <class Visitor> void visit_actions(const State& s, Visitor visit) {
  int max_epoch = 0, max_claimed_epoch = 0;
  for (const Writer& writer : s.global.writers) {
    max_epoch = std::max<int>(max_epoch, writer.epoch);
    if (writer.phase == WRITING) max_claimed_epoch = std::max<int>(max_claimed_epoch, writer.epoch);
  }
  for (int w = 0; w < options.writers; w++) {
    const Writer& writer = s.global.writers[w];
    if (writer.phase == IDLE) {
      // Probe replies may be arbitrarily old, so a candidate may choose an epoch that is in use.
      // It may know any list that was ever issued.
      for (int epoch = 2; epoch <= max_epoch + 1; epoch++)
        for (int list = 0; list <= s.global.last_list; list++)
          visit({START_CLAIM, w, -1, -1, options.changes ? list : -1}, [&](State& t) {
            t.global.writers[w].phase = CLAIMING;
            t.global.writers[w].epoch = epoch;
            t.global.writers[w].list = list;
          });
      break;
    }
    if (writer.serving && s.global.edit_count < options.edits) visit({CREATE_EDIT, w}, [&](State& t) {
      Writer& next = t.global.writers[w];
      append_record(next.log, 2 + 2 * w);
      if (max_claimed_epoch > writer.epoch && !next.first_fenced_txid) next.first_fenced_txid = next.log.length;
      t.global.edit_count++;
    });
    if (writer.serving && !writer.reading && s.global.read_count < options.reads) visit({START_READ, w}, [&](State& t) {
      t.global.writers[w].reading = 1;
      t.global.writers[w].read_min_txid = options.standby_reads ? s.global.visible_txid : get_last_edit_txid(s.global.committed);
      if (options.standby_reads && !options.active_reads_unpublished) t.global.writers[w].read_wait_txid = writer.commit_txid;
      t.global.read_count++;
      if (options.no_confirm) finish_read(t, w);
    });
    if (options.standby_reads && writer.commit_txid > std::max(writer.start_txid, writer.published_txid)) visit({PUBLISH, w}, [&](State& t) {
      t.global.writers[w].published_txid = writer.commit_txid;
      make_visible(t, writer.log, writer.commit_txid);
    });
    visit_list_actions(s, w, visit);
    for (int j = 0; j < N; j++) visit_link_actions(s, w, j, visit);
  }
  bool may_read = !s.global.standby_reading && s.global.standby_read_count < options.standby_reads;
  for (int list = 0; may_read && list <= s.global.last_list; list++) visit({START_STANDBY_READ, -1, -1, -1, options.changes ? list : -1}, [&](State& t) {
    t.global.standby_list = list;
    t.global.standby_reading = 1;
    t.global.standby_min_txid = s.global.visible_txid;
    t.global.standby_read_count++;
  });
  for (int j = 0; j < N; j++) visit_server_actions(s, j, visit);
  for (int j = 0; j < N && options.promise_omits_pending_append; j++) visit_pending_append_actions(s, j, visit);
  if (s.global.power_loss_count < options.power_losses) visit({POWER_LOSS}, reboot_all_servers);
}

State create_initial_state() {
  State s{};
  Log log{1, {1}};
  s.global.writers[0] = {WRITING, 1, 1, 1, 1, 0, 0, 0, log};
  s.global.committed = log;
  for (int j = 0; j < N; j++) {
    Server& server = s.servers[j];
    server.voter = server.is_member[0] = j < options.members;
    server.disk = server.voter ? Disk{1, log} : Disk{0, {}, 0, 1};
  }
  return s;
}

Action apply_action(State& s, int action_index) {
  State next = s;
  next.violations = 0;
  Action result{};
  int index = 0;
  visit_actions(s, [&](Action action, auto effect) { if (index++ == action_index) { effect(next); result = action; } });
  check_state(next);
  s = next;
  return result;
}

std::string format_action(const Action& action) {
  std::string label = ACTION_NAMES[action.type];
  if (action.writer >= 0) label += ":W" + std::to_string(action.writer + 1);
  for (int j : {action.server, action.peer}) if (j >= 0) label += ":J" + std::to_string(j + 1);
  if (action.list >= 0) label += ":L" + std::to_string(action.list);
  return label;
}

void print_trace(int invariant, const std::vector<int>& action_indexes) {
  printf("VIOLATION %s in %zu steps\n", INVARIANT_NAMES[invariant], action_indexes.size());
  State s = create_initial_state();
  for (int action_index : action_indexes) {
    printf("    %-26s", format_action(apply_action(s, action_index)).c_str());
    for (const Server& server : s.servers) {
      printf(" %c%d[", server.voter ? 'v' : 'r', server.disk.promised);
      for (int i = 0; i < server.disk.log.length; i++)
        printf("%c%d", server.disk.log.records[i] % 2 ? 's' : 'x', get_epoch(s, server.disk.log.records[i]));
      printf("]");
      if (options.changes) printf("L%d", server.disk.list);
    }
    printf(" commit=%d\n", s.global.committed.length);
  }
}

u64 mix_hash(u64 hash, u64 value) {
  __uint128_t product = (__uint128_t)(hash ^ value ^ 0x51c3a97be0d2468fULL) * 0xb7e151628aed2a6bULL;
  return (u64)product ^ (u64)(product >> 64);
}

template <class T> u64 hash_bytes(const T& value) {
  u64 words[(sizeof(T) + 7) / 8] = {}, hash = 1;
  memcpy(words, &value, sizeof value);
  for (u64 word : words) hash = mix_hash(hash, word);
  return hash;
}

// Hashes the servers in sorted order, so most symmetric states share one fingerprint.
u64 compute_fingerprint(const State& s) {
  u64 keys[N], hash = hash_bytes(s.global);
  int order[N];
  for (int j = 0; j < N; j++) {
    keys[j] = mix_hash(hash_bytes(s.servers[j]), hash_bytes(s.pairs[j][j]));
    for (const Pair& pair : s.pairs[j]) keys[j] += hash_bytes(pair);
    order[j] = j;
  }
  std::sort(order, order + N, [&](int a, int b) { return keys[a] < keys[b]; });
  for (int j : order) {
    Pair row[N];
    for (int p = 0; p < N; p++) row[p] = s.pairs[j][order[p]];
    hash = mix_hash(mix_hash(hash, keys[j]), hash_bytes(row));
  }
  return hash ? hash : 1;
}

// Every field of State is below 16 once violations is cleared, so a queued state takes 4 bits per field.
struct PackedState { u8 bytes[(sizeof(State) + 1) / 2]; };
PackedState pack_state(const State& s) {
  u8 fields[2 * sizeof(PackedState)] = {};
  memcpy(fields, &s, sizeof s);
  PackedState packed;
  for (size_t i = 0; i < sizeof packed; i++) packed.bytes[i] = fields[i] | fields[i + sizeof packed] << 4;
  return packed;
}
State unpack_state(const PackedState& packed) {
  u8 fields[2 * sizeof packed];
  for (size_t i = 0; i < sizeof packed; i++) { fields[i] = packed.bytes[i] & 15; fields[i + sizeof packed] = packed.bytes[i] >> 4; }
  State s;
  memcpy(&s, fields, sizeof s);
  return s;
}

int run_breadth_first_search() {
  std::vector<u64> table(options.max_states * 3ULL / 2 + 1000);
  auto insert_fingerprint = [&](u64 fingerprint) {
    size_t index = fingerprint % table.size();
    while (table[index] && table[index] != fingerprint) if (++index == table.size()) index = 0;
    if (table[index]) return false;
    table[index] = fingerprint;
    return true;
  };
  std::deque<uint32_t> parents{0};
  std::deque<u8> action_indexes{0};
  std::deque<PackedState> queue{pack_state(create_initial_state())};
  insert_fingerprint(compute_fingerprint(create_initial_state()));
  int found = 0;
  for (uint32_t state_index = 0; !queue.empty() && parents.size() < (size_t)options.max_states; state_index++) {
    if (found && options.stop_at_violation) break;
    State s = unpack_state(queue.front());
    queue.pop_front();
    int action_index = -1;
    visit_actions(s, [&](Action, auto effect) {
      action_index++;
      State t = s;
      effect(t);
      check_state(t);
      for (int invariant = 0; t.violations & ~found; invariant++) {
        if (!((t.violations & ~found) >> invariant & 1)) continue;
        found |= 1 << invariant;
        std::vector<int> trace{action_index};
        for (uint32_t i = state_index; i; i = parents[i]) trace.insert(trace.begin(), action_indexes[i]);
        print_trace(invariant, trace);
      }
      t.violations = 0;
      if (!insert_fingerprint(compute_fingerprint(t))) return;
      parents.push_back(state_index);
      action_indexes.push_back(action_index);
      queue.push_back(pack_state(t));
    });
  }
  printf("RESULT states=%zu %s %s\n", parents.size(), queue.empty() ? "exhaustive" : "incomplete", found ? "FAIL" : "NO_VIOLATION");
  return found;
}

// Reboots every server, ends every writer and runs one new writer without further faults.
// Returns true if that writer serves, every server votes and no invariant fails.
bool recover_from_power_loss(State s) {
  reboot_all_servers(s);
  int w = options.writers, max_epoch = 0;
  for (const Server& server : s.servers) max_epoch = std::max<int>(max_epoch, server.disk.promised);
  s.global.writers[w].phase = CLAIMING;
  s.global.writers[w].epoch = max_epoch + 1;
  for (bool progressed = true; progressed && !s.violations;) {
    progressed = false;
    State next = s;
    auto apply_first = [&](Action action, auto effect) {
      if (progressed || action.type == PROMISE_REPLY_LOST) return;
      effect(next);
      progressed = true;
    };
    for (int j = 0; j < N; j++) visit_link_actions(s, w, j, apply_first);
    s = next;
    check_state(s);
  }
  return !s.violations && s.global.writers[w].serving && count_servers([&](int j) { return s.servers[j].voter; }) == N;
}

// Each walk draws its own weights per action type and per connection, which produces long delays.
int run_random_walks() {
  std::mt19937_64 generator(options.seed);
  std::vector<int> shortest[INVARIANT_COUNT], trace;
  std::vector<u64> cumulative_weights;
  u64 step_count = 0, failed_walk_count = 0, takeover_count = 0, change_count = 0, rejoin_count = 0, recovery_count = 0;
  for (int walk = 0; walk < options.walks; walk++) {
    u64 type_weights[ACTION_COUNT], connection_weights[MAX_WRITERS + N + 1][N + 1];
    for (u64& weight : type_weights) weight = 8ULL << generator() % 5;
    for (int type : {START_CLAIM, PROMISE_REPLY_LOST, RESTART_INTACT, RESTART_OLD, REBOOT_INTACT, REBOOT_OLD, REBOOT_EMPTY, COPY_DISK, START_READ, START_STANDBY_READ, POWER_LOSS})
      type_weights[type] = generator() % 4 ? 1ULL << generator() % 5 : 0;
    State s = create_initial_state();
    trace.clear();
    for (int step = 0; step < options.steps && !s.violations; step++) {
      if (step == 0 || generator() % 16 == 0)
        for (auto& row : connection_weights) for (u64& weight : row) weight = generator() % 3 ? 32 : 1;
      cumulative_weights.clear();
      u64 total = 0;
      visit_actions(s, [&](Action action, auto) {
        int source = action.peer >= 0 ? MAX_WRITERS + 1 + action.peer : action.writer + 1;
        cumulative_weights.push_back(total += type_weights[action.type] * connection_weights[source][action.server + 1]);
      });
      if (!total) break;
      trace.push_back(std::upper_bound(cumulative_weights.begin(), cumulative_weights.end(), generator() % total) - cumulative_weights.begin());
      rejoin_count += apply_action(s, trace.back()).type == BECOME_VOTER;
      step_count++;
    }
    for (int w = 1; w < MAX_WRITERS; w++) takeover_count += s.global.writers[w].serving;
    change_count += s.global.change_count;
    bool recovered = options.check_recovery && !s.violations && recover_from_power_loss(s);
    recovery_count += recovered;
    failed_walk_count += s.violations || (options.check_recovery && !recovered);
    for (int invariant = 0; invariant < INVARIANT_COUNT; invariant++)
      if (s.violations >> invariant & 1 && (shortest[invariant].empty() || trace.size() < shortest[invariant].size())) shortest[invariant] = trace;
  }
  for (int invariant = 0; invariant < INVARIANT_COUNT; invariant++)
    if (!shortest[invariant].empty()) print_trace(invariant, shortest[invariant]);
  printf("RESULT walks=%d steps=%lu takeovers=%lu changes=%lu rejoins=%lu recoveries=%lu failed_walks=%lu %s\n", options.walks, step_count, takeover_count, change_count,
         rejoin_count, recovery_count, failed_walk_count, failed_walk_count ? "FAIL" : "NO_VIOLATION");
  return failed_walk_count != 0;
}

// Applies the action labels on standard input until an invariant fails.
int run_replay() {
  State s = create_initial_state();
  std::vector<int> trace;
  for (char label[64]; !s.violations && scanf("%63s", label) == 1;) {
    int index = 0, match_index = -1;
    visit_actions(s, [&](Action action, auto) { if (format_action(action) == label) match_index = index; index++; });
    if (match_index < 0) { printf("RESULT action %s is not enabled at step %zu\n", label, trace.size() + 1); return 0; }
    trace.push_back(match_index);
    apply_action(s, match_index);
  }
  for (int invariant = 0; invariant < INVARIANT_COUNT; invariant++) if (s.violations >> invariant & 1) print_trace(invariant, trace);
  printf("RESULT steps=%zu %s\n", trace.size(), s.violations ? "FAIL" : "NO_VIOLATION");
  return s.violations;
}

int main(int argc, char** argv) {
#define REGISTER_OPTION(name, value) {#name, &options.name},
  std::map<std::string, int*> option_values{OPTIONS(REGISTER_OPTION)};
  for (int i = 1; i < argc; i++) {
    std::string argument = argv[i];
    size_t separator = argument.find('=');
    auto entry = option_values.find(argument.substr(0, separator));
    if (entry == option_values.end()) { fprintf(stderr, "unknown option: %s\n", argv[i]); return 2; }
    *entry->second = separator == std::string::npos ? 1 : std::stoi(argument.substr(separator + 1));
  }
  if (options.writers > MAX_WRITERS || options.writers + options.edits > MAX_LOG_LENGTH ||
      (!options.walks && std::max({options.max_incarnation + options.restarts, options.reads, options.disk_copies}) > 15)) {
    fprintf(stderr, "expected writers <= %d, writers + edits <= %d and, for BFS, every counter <= 15\n", MAX_WRITERS, MAX_LOG_LENGTH);
    return 2;
  }
  if (options.check_recovery && (!options.writer_admission || options.writers >= MAX_WRITERS || options.writers + options.edits >= MAX_LOG_LENGTH)) {
    fprintf(stderr, "check_recovery requires writer_admission, writers < %d and writers + edits < %d\n", MAX_WRITERS, MAX_LOG_LENGTH);
    return 2;
  }
  if (options.changes && (!options.writer_admission || options.check_recovery || LIST_COUNT == 1 || LIST_COUNT > 15)) {
    fprintf(stderr, "changes requires writer_admission and 1 < LIST_COUNT <= 15, and excludes check_recovery\n");
    return 2;
  }
  return (options.replay ? run_replay() : options.walks ? run_random_walks() : run_breadth_first_search()) != 0;
}
