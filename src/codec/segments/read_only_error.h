#pragma once

#include "codec/segments/segment_instance.h"

namespace alate {

/// Throws the error for a write to `object`, which is in the read-only `segment`. It says why the
/// object is read-only and what to do instead.
[[noreturn]] void throw_read_only_error(const SegmentInstance& segment, Value object);

/// Gives each large kTaskCapture segment that `capture` refers to the name of a variable that
/// reaches it, which the segment cannot find by itself.
void name_captured_segments(const SegmentInstance& capture);

/// Gives the subject of `content` to the unnamed cell contents that it points to.
void name_content_parts(const SegmentInstance& content);

}  // namespace alate
