#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>

#include "base/time.h"
#include "process/messaging/mailbox.h"
#include "value/node_object.h"

namespace alate {

/// The frozen and large values, and other objects of the shared space, that a process pays for and
/// that its unreceived messages refer to. Arrivals add to it, and the node collector measures it
/// anew.
class SharedBacklog {
 public:
  /// Needs the claim. `newest` is Mailbox::get_newest_incoming. Returns null if there is little.
  static std::unique_ptr<SharedBacklog> measure_mailbox(const Mailbox& mailbox,
                                                        const Message* newest, PayerId payer);

  /// Without the largest object, since one large message is no backlog.
  size_t get_excess_bytes() const { return total_bytes_ - largest_bytes_; }
  size_t get_total_bytes() const { return total_bytes_; }
  /// For how long consecutive measurements have found that no object left the mailbox.
  Duration get_stall_duration() const { return stall_duration_; }
  void compare_with_previous(const SharedBacklog& previous);
  /// Counts a message that has arrived since the measurement, and returns the bytes that it adds.
  size_t add_message(const Message& message, PayerId payer);

 private:
  void add_object(const NodeObject& object);

  boost::unordered_flat_set<const void*> addresses_;  // The objects may have been freed since.
  size_t total_bytes_ = 0;
  size_t largest_bytes_ = 0;
  std::optional<Instant> measurement_time_;
  Duration stall_duration_{};
};

}  // namespace alate
