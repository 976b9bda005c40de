#pragma once

#include "cluster/request_service.h"
#include "cluster/storage/datasets/dataset_record.h"
#include "cluster/storage/failure_encoding.h"

namespace alate {

template <>
struct FieldCodec<DatasetRecordPtr> {
  static void write(ByteWriter& writer, const DatasetRecordPtr& record) { record->write(writer); }
  static DatasetRecordPtr read(ByteReader& reader) { return DatasetRecord::read(reader); }
};

struct LookUpDatasetReply {
  std::variant<DatasetRecordPtr, Failure> result;
  /// How many stores the sender reaches, if it may be outside the quorum. Otherwise zero.
  uint32_t split_store_count = 0;
};
struct LookUpDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.look_up";
  using Reply = LookUpDatasetReply;
  TrailingView name;
};

/// What a caller sends to the first of `holders`, after the value; see PayloadRequests.
struct PutDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.put";
  struct Reply {
    std::variant<DatasetRecordPtr, Failure> result;
    /// A retirement has refused the put, and has deleted any record of an earlier attempt.
    bool is_retired = false;
  };
  std::string name;
  std::string user;
  ContentHash digest{};
  bool has_fixed_holders = false;
  std::vector<NodeId> holders;
  Varint attempt_id;  ///< Unique on the caller's node.
  /// Every commit waits for a ConfirmPutRequest, so until then the caller knows the outcome.
  bool needs_confirmation = false;
};

/// Asks the caller of a put whether it still awaits an attempt.
struct ConfirmPutRequest {
  static constexpr std::string_view kMethod = "dataset.confirm_put";
  using Reply = bool;
  uint64_t attempt_id = 0;
  bool undoes_drop = false;
};

/// From the coordinator of a put to a holder, after the value.
struct StageDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.stage";
  struct Holder {
    uint64_t store = 0;
    TrailingView name;
  };
  using Reply = std::variant<Holder, Failure>;
  uint64_t put_serial = 0;
  PutDatasetRequest put;
};

struct UnstageDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.unstage";
  using Reply = EmptyReply;
  uint64_t put_serial = 0;
  TrailingOptional<DatasetRecordPtr> record;  ///< Set if the staged value has been committed.
};

/// Asks for a value that the receiver has in memory. The reply is a payload, or is empty.
struct FetchDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.fetch";
  using Reply = TrailingView;
  UploadId file_id{};
  TrailingView name;
};

/// The reply is whether the receiver has loaded the dataset, or is full and will load it on demand.
struct LoadDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.load";
  using Reply = bool;
  DatasetRecordPtr record;
};

/// The reply is whether the receiver has become an extra holder.
struct OfferDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.offer";
  using Reply = bool;
  uint64_t value_size = 0;
  bool is_interactive = false;  ///< The tasks that need another holder precede batch work.
  DatasetRecordPtr record;
};

/// Tells a node of datasets that it should hold.
struct AssignDatasetsRequest {
  static constexpr std::string_view kMethod = "dataset.assign";
  using Reply = EmptyReply;
  Revision revision = 0;  ///< The sender knows every change up to this one.
  TrailingList<DatasetRecordPtr> records;
};

/// Asks a store leader to assign all datasets of the sender again.
struct ReassignDatasetsRequest {
  static constexpr std::string_view kMethod = "dataset.reassign";
  using Reply = EmptyReply;
};

/// Asks a store leader to assign the datasets of substitutes again.
struct AssignSubstitutesRequest {
  static constexpr std::string_view kMethod = "dataset.assign_substitutes";
  using Reply = EmptyReply;
};

/// Tells a node of a drop.
struct ReleaseDatasetRequest {
  static constexpr std::string_view kMethod = "dataset.release";
  using Reply = EmptyReply;
  Revision revision = 0;
  TrailingView name;
};

}  // namespace alate
