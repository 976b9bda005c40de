#include "etcd/page_reader.h"

namespace alate {
namespace {

using nlohmann::json;

constexpr size_t kMaxScanCount = 4;
/// About 4,000 keys, which etcd visits in a millisecond or two.
constexpr size_t kSamplesPerSubrange = 8;

}  // namespace

void PageReader::send_requests() {
  for (;;) {
    discard_completed_requests(queue_);
    if (queue_.empty() || !route_.is_usable || scan_count_ == kMaxScanCount) return;
    const CatalogRange& range = queue_.front()->range;
    const auto scan = std::make_shared<Scan>(Scan{queue_.front(), range.prefix});
    queue_.pop_front();
    if (range.after_key >= range.prefix) scan->start = range.after_key + '\0';
    ++scan_count_;
    find_subrange_end(scan);
  }
}

void PageReader::find_subrange_end(const ScanPtr& scan) {
  const std::string& prefix = scan->request->range.prefix;
  json body = encode_key_range(kSampleKeyPrefix + scan->start,
                               compute_prefix_end(kSampleKeyPrefix + prefix));
  body["limit"] = kSamplesPerSubrange;
  body["serializable"] = true;
  send_range(scan, body, [this, scan, &prefix](const json& response) {
    const json& samples = get_field(response, "kvs");
    read_subrange(scan,
                  samples.size() < kSamplesPerSubrange
                      ? compute_prefix_end(prefix)
                      : decode_record(samples.back()).key.substr(std::strlen(kSampleKeyPrefix)));
  });
}

void PageReader::read_subrange(const ScanPtr& scan, const std::string& end) {
  const CatalogRange& range = scan->request->range;
  json body = encode_key_range(scan->start, end);
  body["limit"] = range.limit + 1 - scan->page.entries.size();  // One more reveals `has_more`.
  body["revision"] = scan->page.revision;
  body["serializable"] = scan->page.revision != 0;  // Only the first subrange needs a quorum.
  send_range(scan, body, [this, scan, end, &range](const json& response) {
    CatalogResult& page = scan->page;
    if (page.revision == 0) page.revision = read_response_revision(response);
    for (const json& record : get_field(response, "kvs"))
      page.entries.push_back(decode_record(record));
    page.has_more = page.entries.size() > range.limit;
    if (page.has_more) {
      page.entries.pop_back();
    } else if (end != compute_prefix_end(range.prefix)) {
      scan->start = end;
      return find_subrange_end(scan);
    }
    scan->request->complete(page);
    --scan_count_;
  });
}

void PageReader::send_range(const ScanPtr& scan, const json& body,
                            std::function<void(const json&)> on_response) {
  route_.client.send_request(
      "kv/range", body, kAttemptTimeout,
      [this, scan, on_response = std::move(on_response)](const EtcdResponse& response) {
        std::string& error = scan->request->last_error;
        error = route_.decode_response(response, [&] { on_response(response.body); });
        if (!error.empty()) {
          queue_.push_front(scan->request);
          --scan_count_;
        }
        send_requests();
      });
}

}  // namespace alate
