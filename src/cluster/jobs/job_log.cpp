#include "cluster/jobs/job_log.h"

#include "base/utf8_prefix.h"
#include "cluster/jobs/job_record.h"

namespace alate {

size_t JobLog::collect_text() {
  const Bytes text = take_text_ ? take_text_() : Bytes();
  if (text.empty()) return 0;
  const size_t size = get_utf8_prefix(text, kMaxJobLogSize - text_.size()).size();
  const bool has_room = quota_.has_room(user_, 2 * size + text_.size());
  if (has_room) text_.append(text, 0, size);
  if (!has_room || size < text.size() || text_.size() == kMaxJobLogSize) {
    text_ += has_room
                 ? "\n[output after 16 MiB is dropped]\n"
                 : "\n[further output is dropped: the node has no memory left for this user]\n";
    text_.shrink_to_fit();
    take_text_ = nullptr;
  }
  charge_ = quota_.charge_value(user_, text_.capacity());
  return text.size();
}

void JobLog::restore_text(Bytes text, bool is_closed) {
  text_ = std::move(text);
  if (is_closed || text_.size() >= kMaxJobLogSize) take_text_ = nullptr;
  charge_ = quota_.charge_value(user_, text_.capacity());
}

void JobLog::close_log() {
  collect_text();
  take_text_ = nullptr;
  charge_ = {};
}

}  // namespace alate
