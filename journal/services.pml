/* One shard of a service, two servers and one sender; see services.md. A state is the set of the
   applied requests, reads included, so a reply is current if the durable state only grows and
   contains its request. Either server may take the shard over or crash at any time. A batch has one
   request, and may be lost, overtaken, or delivered after the sender has given it up.
   WITHOUT selects a rule to omit. Run with
     spin -DWITHOUT=0 -DREQUEST_COUNT=2 -DSLOT_COUNT=2 -DMAX_REVISION=4 -a services.pml
     gcc -O1 -DSAFETY -DCOLLAPSE -o pan pan.c && ./pan -E -w26 */
#define FENCE (WITHOUT != 1)
#define REPLY_AFTER_COMMIT (WITHOUT != 2)
#define COMMIT_WITHOUT_CHANGE (WITHOUT != 3)
#define DEDUPLICATION (WITHOUT != 4)
#define GAP_CHECK (WITHOUT != 5)
#define STREAM_COMMIT (WITHOUT != 6)
#define FORGOTTEN_REFUSAL (WITHOUT != 7)
#define KNOWN_COMMIT_RETENTION (WITHOUT != 8)
#define FLOOR_BEFORE_GAP_CHECK (WITHOUT != 9)
#define WAIT_FOR_ALL_REPLIES (WITHOUT != 10)

typedef Shard {
  byte revision; byte applied; bit has_stream; byte next; byte stream_revision; byte forgotten;
  bit is_corrupt  /* A request has been applied twice, or after a later one. */
}
mtype = { FREE, SENT, ADMITTED, ANSWERED, COMMITTED, REFUSED, FORGOTTEN, UNKNOWN }
typedef Batch {
  mtype phase = FREE; mtype status; bit is_awaited; bit target; byte sequence; byte floor; byte known
}
Shard durable;
Shard memory[2];
bit is_open[2];
Batch batches[SLOT_COUNT];

/* The sender. */
byte first_unconfirmed, next_sequence, sent_end, uncertain_end, known, awaited_count;
bit has_attempt, has_refusal, is_forgotten, target;
byte not_applied;
hidden byte i;

#define is_uncertain (first_unconfirmed < uncertain_end)
#define max(a, b) (a > b -> a : b)

inline copy_shard(to, from) {
  to.revision = from.revision; to.applied = from.applied; to.has_stream = from.has_stream;
  to.next = from.next; to.stream_revision = from.stream_revision; to.forgotten = from.forgotten;
  to.is_corrupt = from.is_corrupt
}
inline free_batch(b) {
  b.phase = FREE; b.status = 0; b.is_awaited = 0; b.target = 0; b.sequence = 0; b.floor = 0;
  b.known = 0
}
inline answer_round(is_committed) {
  for (i : 0 .. SLOT_COUNT - 1) {
    if
    :: batches[i].phase == ADMITTED && batches[i].target == _pid ->
       batches[i].phase = ANSWERED; batches[i].target = 0;
       batches[i].status = (is_committed -> batches[i].status : UNKNOWN)
    :: else
    fi
  }
  skip
}
inline close_shard() {
  answer_round(false); is_open[_pid] = 0; memory[_pid].revision = 0; memory[_pid].applied = 0;
  memory[_pid].has_stream = 0; memory[_pid].next = 0; memory[_pid].stream_revision = 0;
  memory[_pid].forgotten = 0; memory[_pid].is_corrupt = 0
}
inline commit_round() {
  assert((memory[_pid].applied & durable.applied) == durable.applied);
  memory[_pid].revision = durable.revision + 1;
  if
  :: STREAM_COMMIT -> copy_shard(durable, memory[_pid])
  :: else -> durable.revision++; durable.applied = memory[_pid].applied;
             durable.is_corrupt = memory[_pid].is_corrupt
  fi;
  assert(!durable.is_corrupt);
  assert(!(durable.applied & not_applied))
}
inline admit_batch(b, m) {
  b.phase = ADMITTED;
  if
  :: FORGOTTEN_REFUSAL && !m.has_stream && b.known < m.forgotten -> b.status = FORGOTTEN
  :: else ->
     m.has_stream = 1; m.stream_revision = m.revision + 1;
     if
     :: GAP_CHECK && b.sequence > max(m.next, b.floor) ->
        b.status = REFUSED; m.next = (FLOOR_BEFORE_GAP_CHECK -> max(m.next, b.floor) : m.next)
     :: else ->
        b.status = COMMITTED;
        if
        :: !DEDUPLICATION || b.sequence >= m.next ->
           m.is_corrupt = m.is_corrupt || m.applied >> b.sequence;
           m.applied = m.applied | 1 << b.sequence;
           b.phase = (REPLY_AFTER_COMMIT -> ADMITTED : ANSWERED)
        :: else -> b.phase = (COMMIT_WITHOUT_CHANGE -> ADMITTED : ANSWERED)
        fi;
        m.next = max(m.next, b.sequence + 1)
     fi
  fi;
  b.floor = 0; b.known = 0;
  if :: !b.is_awaited -> free_batch(b) :: else fi
}

#define for_slots(step) step(0) step(1) step(2)
#define slot(s) batches[s % SLOT_COUNT]
#define receive_batch(s) :: d_step { s < SLOT_COUNT && slot(s).phase == SENT && \
    slot(s).target == _pid -> if \
    :: is_open[_pid] -> admit_batch(slot(s), memory[_pid]) \
    :: !is_open[_pid] && !slot(s).is_awaited -> free_batch(slot(s)) \
    :: else -> slot(s).phase = ANSWERED; slot(s).status = REFUSED; slot(s).target = 0; \
       slot(s).floor = 0; slot(s).known = 0 fi }
#define may_commit (is_open[_pid] && durable.revision < MAX_REVISION && \
    (!FENCE || memory[_pid].revision == durable.revision))

active [2] proctype run_server() {
  do
  :: d_step { !is_open[_pid] && durable.revision < MAX_REVISION ->
       durable.revision++; copy_shard(memory[_pid], durable); is_open[_pid] = 1 }
  for_slots(receive_batch)
  :: d_step { may_commit -> commit_round(); answer_round(true) }
  :: d_step { may_commit -> commit_round(); close_shard() }  /* The outcome is unknown. */
  :: d_step { is_open[_pid] -> close_shard() }  /* A crash or a conflict. */
  :: d_step { is_open[_pid] && memory[_pid].has_stream ->
       memory[_pid].forgotten = max(memory[_pid].forgotten, memory[_pid].stream_revision);
       memory[_pid].has_stream = 0; memory[_pid].next = 0; memory[_pid].stream_revision = 0 }
  od
}

inline handle_reply(b, reply_status) {
  awaited_count--; b.is_awaited = 0;
  if
  :: reply_status == COMMITTED && b.sequence == first_unconfirmed ->
     assert(durable.applied >> b.sequence & 1);
     first_unconfirmed++
  :: else ->
     uncertain_end = (reply_status == COMMITTED || reply_status == UNKNOWN -> sent_end : uncertain_end);
     is_forgotten = is_forgotten || !has_refusal && reply_status == FORGOTTEN; has_refusal = 1
  fi
}
inline start_attempt(server) {
  known = (is_uncertain && KNOWN_COMMIT_RETENTION -> known : durable.revision);
  target = server; has_attempt = 1; next_sequence = first_unconfirmed
}
inline fail_requests() {
  for (i : first_unconfirmed .. sent_end - 1) {
    not_applied = not_applied | (i >= uncertain_end) << i
  }
  assert(!(durable.applied & not_applied));
  first_unconfirmed = sent_end; uncertain_end = 0; known = 0
}

#define send_batch(s) :: d_step { s < SLOT_COUNT && slot(s).phase == FREE && has_attempt && \
    !has_refusal && next_sequence < REQUEST_COUNT -> \
    slot(s).phase = SENT; slot(s).is_awaited = 1; slot(s).target = target; \
    slot(s).sequence = next_sequence; slot(s).floor = first_unconfirmed; slot(s).known = known; \
    next_sequence++; sent_end = max(sent_end, next_sequence); awaited_count++ }
#define end_batch(s) \
  :: d_step { s < SLOT_COUNT && slot(s).is_awaited && slot(s).phase == ANSWERED -> \
       handle_reply(slot(s), slot(s).status); free_batch(slot(s)) } \
  :: d_step { s < SLOT_COUNT && slot(s).is_awaited -> handle_reply(slot(s), UNKNOWN); \
       if :: slot(s).phase != SENT -> free_batch(slot(s)) :: else fi } \
  :: d_step { s < SLOT_COUNT && !slot(s).is_awaited && slot(s).phase == SENT -> free_batch(slot(s)) }

active proctype run_sender() {
  do
  :: d_step { !has_attempt -> start_attempt(0) }
  :: d_step { !has_attempt -> start_attempt(1) }
  :: d_step { !has_attempt -> fail_requests() }
  for_slots(send_batch)
  for_slots(end_batch)
  :: d_step { has_attempt && (awaited_count == 0 || !WAIT_FOR_ALL_REPLIES && has_refusal) ->
       if :: is_forgotten && is_uncertain -> fail_requests() :: else fi;
       known = (is_uncertain -> known : 0);
       has_attempt = 0; has_refusal = 0; is_forgotten = 0; target = 0; next_sequence = 0 }
  od
}
