/* One Raft value among N voters, of which voter 0 is rolled back once and rejoins beside a quorum.
   A log is 2 * term, plus 1 once the leader of that term has appended a second entry.
   NEEDS_COMMIT 1: voter 0 waits for a second entry that is proposed after its restart and committed
   without it. 0: it waits only for a leader that a quorum without it confirms, as in a read. */
#define QUORUM (N / 2 + 1)
#define count_bits(m) ((m & 1) + (m >> 1 & 1) + (m >> 2 & 1) + (m >> 3 & 1) + (m >> 4 & 1))
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define WAITING 3
typedef Voter {
  unsigned term : 2; unsigned has_voted : 1; unsigned log : 3; unsigned value : 3;
  unsigned role : 2; unsigned mask : 5; unsigned is_answering : 1
}
Voter v[N];
Voter saved;
bit has_snapshot, has_rolled_back;
byte chosen, barrier, leader_terms;

#define may_link(a, b) (v[a].role != WAITING && v[b].role != WAITING && \
  (a != 0 && b != 0 || v[a].log >= barrier || v[b].log >= barrier))
#define grant_vote(me, p) :: d_step { p < N && p != me && v[me].role == CANDIDATE && may_link(me, p % N) && \
    (v[p % N].term < v[me].term || (v[p % N].term == v[me].term && !v[p % N].has_voted)) && \
    v[me].log >= v[p % N].log -> \
    v[p % N].term = v[me].term; v[p % N].has_voted = 1; v[p % N].role = FOLLOWER; v[p % N].mask = 0; \
    v[p % N].is_answering = 0; v[me].mask = v[me].mask | 1 << p }
#define append_entry(me, p) :: d_step { p < N && p != me && v[me].role == LEADER && may_link(me, p % N) && \
    v[p % N].term <= v[me].term && !(v[me].mask >> p & 1) -> \
    v[p % N].term = v[me].term; v[p % N].has_voted = 1; v[p % N].role = FOLLOWER; v[p % N].mask = 0; \
    v[p % N].is_answering = 0; v[p % N].log = v[me].log; v[p % N].value = v[me].value; \
    v[me].mask = v[me].mask | 1 << p }
#define for_peers(step) step(_pid, 0) step(_pid, 1) step(_pid, 2) step(_pid, 3) step(_pid, 4)

active [N] proctype run_voter() {
  end: do
  :: d_step { v[_pid].role <= CANDIDATE && v[_pid].term < MAX_TERM && _pid < CANDIDATE_COUNT ->
       v[_pid].term++; v[_pid].has_voted = 1; v[_pid].role = CANDIDATE; v[_pid].mask = 1 << _pid }
  for_peers(grant_vote)
  :: d_step { v[_pid].role == CANDIDATE && count_bits(v[_pid].mask) >= QUORUM ->
       assert(!(leader_terms >> v[_pid].term & 1)); leader_terms = leader_terms | 1 << v[_pid].term;
       v[_pid].role = LEADER; v[_pid].mask = 1 << _pid;
       v[_pid].value = (v[_pid].log == 0 -> _pid + 1 : v[_pid].value); v[_pid].log = 2 * v[_pid].term }
  for_peers(append_entry)
  :: d_step { v[_pid].role == LEADER && count_bits(v[_pid].mask) >= QUORUM && chosen != v[_pid].value ->
       assert(chosen == 0); chosen = v[_pid].value }
  :: d_step { v[_pid].role == LEADER && v[_pid].term < MAX_TERM ->
       v[_pid].role = FOLLOWER; v[_pid].mask = 0; v[_pid].is_answering = 0 }
  :: d_step { _pid == 0 && !has_snapshot && !has_rolled_back -> has_snapshot = 1;
       saved.term = v[0].term; saved.has_voted = v[0].has_voted; saved.log = v[0].log; saved.value = v[0].value }
  :: d_step { _pid == 0 && has_snapshot -> has_snapshot = 0; has_rolled_back = 1;
       v[0].term = saved.term; v[0].has_voted = saved.has_voted; v[0].log = saved.log; v[0].value = saved.value;
       saved.term = 0; saved.has_voted = 0; saved.log = 0; saved.value = 0; v[0].role = WAITING; v[0].mask = 0 }
  :: d_step { v[0].role == WAITING && v[_pid].role == LEADER && !v[_pid].is_answering ->
       v[_pid].is_answering = 1; v[_pid].mask = 1 << _pid; v[_pid].log = v[_pid].log + NEEDS_COMMIT }
  :: d_step { v[0].role == WAITING && v[_pid].is_answering && count_bits(v[_pid].mask) >= QUORUM ->
       v[0].role = FOLLOWER; barrier = v[_pid].log }
  od
}
