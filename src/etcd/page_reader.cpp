#include "etcd/page_reader.h"

#include <algorithm>

namespace alate {
namespace {

using nlohmann::json;

constexpr size_t kMaxScanCount = 4;
constexpr size_t kMaxHintCount = 1024;
/// A subrange is narrowed if it has this many pages, and widened if a page needs this many of them.
constexpr size_t kWidthTolerance = 8;

}  // namespace

void PageReader::send_requests() {
  for (;;) {
    discard_completed_requests(queue_);
    if (queue_.empty() || !route_.is_usable || scan_count_ == kMaxScanCount) return;
    const CatalogRange& range = queue_.front()->range;
    const auto scan =
        std::make_shared<Scan>(Scan{queue_.front(), range.prefix, range.prefix.size()});
    queue_.pop_front();
    if (range.after_key >= range.prefix) scan->start = range.after_key + '\0';
    if (const auto hint = depth_hints_.find(range.after_key);
        hint != depth_hints_.end() && range.after_key.starts_with(range.prefix)) {
      scan->depth = std::max(scan->depth, hint->second);
    }
    ++scan_count_;
    read_subrange(scan);
  }
}

void PageReader::read_subrange(const std::shared_ptr<Scan>& scan) {
  const CatalogRange& range = scan->request->range;
  const std::string end = compute_prefix_end(
      scan->depth > range.prefix.size() ? scan->start.substr(0, scan->depth) : range.prefix);
  json body = encode_key_range(scan->start, end);
  body["limit"] = range.limit + 1 - scan->page.entries.size();  // One more reveals `has_more`.
  body["revision"] = scan->page.revision;
  body["serializable"] = scan->page.revision != 0;  // Only the first subrange needs a quorum.
  // A wide range can be slow, and an earlier retry would only repeat the work.
  route_.client.send_request(
      "kv/range", body, kCatalogTimeout, [this, scan, end](const EtcdResponse& response) {
        bool is_complete = false;
        PendingRequest& request = *scan->request;
        request.last_error = route_.decode_response(
            response, [&] { is_complete = extend_page(*scan, end, response.body); });
        if (is_complete) {
          request.complete(scan->page);
        } else if (request.last_error.empty()) {
          return read_subrange(scan);
        } else {
          queue_.push_front(scan->request);
        }
        --scan_count_;
        send_requests();
      });
}

bool PageReader::extend_page(Scan& scan, const std::string& end, const json& response) {
  const CatalogRange& range = scan.request->range;
  std::vector<CatalogEntry>& entries = scan.page.entries;
  const bool is_first_subrange = scan.page.revision == 0;
  if (is_first_subrange) scan.page.revision = read_response_revision(response);
  const size_t first_index = entries.size();
  for (const json& record : get_field(response, "kvs")) entries.push_back(decode_record(record));
  const size_t key_count = read_integer_field(response, "count");

  if (entries.size() > range.limit) {
    if (key_count > kWidthTolerance * range.limit && first_index <= range.limit / 2) {
      const std::string& key = entries[first_index].key;
      const size_t shared_size = std::ranges::mismatch(key, entries.back().key).in1 - key.begin();
      scan.depth = std::max(scan.depth, shared_size);
    }
    entries.pop_back();
    scan.page.has_more = true;
    if (depth_hints_.size() == kMaxHintCount) depth_hints_.clear();
    depth_hints_[entries.back().key] = scan.depth;
    return true;
  }
  scan.start = end;
  scan.depth = std::min(scan.depth, end.size());
  // The first subrange is only the remainder of one that the previous page has read.
  if (!is_first_subrange && key_count * kWidthTolerance < range.limit) --scan.depth;
  return end == compute_prefix_end(range.prefix);
}

}  // namespace alate
