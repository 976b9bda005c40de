#include "etcd/page_reader.h"

namespace alate {
namespace {

using rpc::RangeRequest;
using rpc::RangeResponse;

constexpr size_t kMaxScanCount = 4;
/// About 4,000 keys, which etcd visits in a millisecond or two.
constexpr size_t kSamplesPerSubrange = 8;

}  // namespace

void PageReader::send_requests() {
  for (;;) {
    discard_completed_requests(queue_);
    if (queue_.empty() || !route_.is_usable || scan_count_ == kMaxScanCount) return;
    const CatalogRange& range = *queue_.front()->range;
    const auto scan = std::make_shared<Scan>(Scan{queue_.front(), range.prefix});
    scan->page.revision = scan->request->read_revision;
    queue_.pop_front();
    if (range.after_key >= range.prefix) scan->start = range.after_key + '\0';
    ++scan_count_;
    find_subrange_end(scan);
  }
}

void PageReader::find_subrange_end(const ScanPtr& scan) {
  const std::string& prefix = scan->request->range->prefix;
  const Bytes request = encode_key_range(kSampleKeyPrefix + scan->start,
                                         compute_prefix_end(kSampleKeyPrefix + prefix)) +
                        encode_protobuf_field(RangeRequest::kLimit, kSamplesPerSubrange) +
                        encode_protobuf_field(RangeRequest::kSerializable, true);
  send_range(scan, request, [this, scan, &prefix](ProtobufMessage response) {
    const auto samples = response.list_messages(RangeResponse::kKeyValues);
    read_subrange(scan,
                  samples.size() < kSamplesPerSubrange
                      ? compute_prefix_end(prefix)
                      : decode_record(samples.back()).key.substr(std::strlen(kSampleKeyPrefix)));
  });
}

void PageReader::read_subrange(const ScanPtr& scan, const std::string& end) {
  const CatalogRange& range = *scan->request->range;
  const size_t limit = range.limit + 1 - scan->page.entries.size();  // One more reveals `has_more`.
  const Bytes request = encode_key_range(scan->start, end) +
                        encode_protobuf_field(RangeRequest::kLimit, limit) +
                        encode_read_revision(scan->page.revision);
  send_range(scan, request, [this, scan, end, &range](ProtobufMessage response) {
    CatalogResult& page = scan->page;
    if (page.revision == 0) page.revision = read_response_revision(response);
    for (const ProtobufMessage record : response.list_messages(RangeResponse::kKeyValues))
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

void PageReader::send_range(const ScanPtr& scan, ByteView request,
                            std::function<void(ProtobufMessage)> on_response) {
  route_.client.send_request(
      "KV/Range", request, kAttemptTimeout,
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
