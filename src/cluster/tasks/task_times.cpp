#include "cluster/tasks/task_times.h"

#include <algorithm>

namespace alate {
namespace {

constexpr Duration PhaseTimes::*kPhases[] = {&PhaseTimes::queued, &PhaseTimes::transferring,
                                             &PhaseTimes::compiling, &PhaseTimes::computing,
                                             &PhaseTimes::returning};

// A wrong clock, or a malformed frame, gives a wrong trace but no undefined behavior.
constexpr double kMaxNanoseconds = 1e18;

Duration limit_duration(double nanoseconds) {
  return Duration(static_cast<int64_t>(std::clamp(nanoseconds, -kMaxNanoseconds, kMaxNanoseconds)));
}

Duration limit_duration(Duration time) {
  return std::clamp(time, limit_duration(-kMaxNanoseconds), limit_duration(kMaxNanoseconds));
}

/// The sign is the lowest bit.
void write_duration(ByteWriter& writer, Duration time) {
  writer.write_varint(2 * static_cast<uint64_t>(abs(limit_duration(time)).count()) +
                      uint64_t{time < Duration()});
}

Duration read_duration(ByteReader& reader) {
  const uint64_t bits = reader.read_varint();
  const Duration magnitude = limit_duration(Duration(bits / 2));
  return bits % 2 == 0 ? magnitude : -magnitude;
}

}  // namespace

PhaseTimes& PhaseTimes::operator+=(const PhaseTimes& other) {
  for (const auto phase : kPhases) this->*phase = limit_duration(this->*phase + other.*phase);
  return *this;
}

void PhaseTimes::write(ByteWriter& writer) const {
  for (const auto phase : kPhases) write_duration(writer, this->*phase);
}

PhaseTimes PhaseTimes::read(ByteReader& reader) {
  PhaseTimes times;
  for (const auto phase : kPhases) times.*phase = read_duration(reader);
  return times;
}

void TaskTimes::add_attempt(uint64_t index, NodeId node, const PhaseTimes& times) {
  ++attempt_count;
  phases += times;
  insert_slow_task(slow_tasks, {index, node, times.get_run_time()});
}

void TaskTimes::add_times(const TaskTimes& other) {
  attempt_count += other.attempt_count;
  phases += other.phases;
  for (const SlowTask& task : other.slow_tasks) insert_slow_task(slow_tasks, task);
}

void TaskTimes::add_results(TaskTimes other, Duration elapsed) {
  PhaseTimes& times = other.phases;
  const Duration total = limit_duration(static_cast<double>(elapsed.count()) *
                                        static_cast<double>(other.attempt_count));
  const Duration rest = std::max(total - times.queued - times.get_run_time(), Duration());
  times.transferring = std::clamp(times.transferring, Duration(), rest);
  times.returning = rest - times.transferring;
  add_times(other);
}

void TaskTimes::write(ByteWriter& writer) const {
  writer.write_varint(attempt_count);
  if (attempt_count == 0) return;
  phases.write(writer);
  writer.write_varint(slow_tasks.size());
  for (const auto& [index, node, run_time] : slow_tasks) {
    writer.write_varint(index);
    writer.write_fixed(node);
    write_duration(writer, run_time);
  }
}

TaskTimes TaskTimes::read(ByteReader& reader) {
  TaskTimes times{reader.read_varint()};
  if (times.attempt_count == 0) return times;
  times.phases = PhaseTimes::read(reader);
  for (size_t count = reader.read_count(); count > 0; --count) {
    insert_slow_task(times.slow_tasks,
                     {reader.read_varint(), reader.read_fixed<NodeId>(), read_duration(reader)});
  }
  return times;
}

}  // namespace alate
