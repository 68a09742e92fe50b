//! Lets a connection's sends pass its deferred SUBSCRIBE of only prefixes, whose position no other client can observe.
//!
//! The confirmations and the cluster's count of the requests must remain a prefix. So a `Refusal` record completes the
//! SUBSCRIBE, and none of its own records is marked as the last one, which would count again.

use super::connection_records::encode_record;
use super::{ClientTable, RequestHeader};
use crate::ClientKey;
use crate::format::connection_record::ConnectionRecord;
use crate::format::record::RecordType;

impl ClientTable {
    /// Confirms the deferred SUBSCRIBE, and submits the sends that directly follow it. Returns false if it has a group,
    /// or another request follows.
    pub fn pass_deferred_join(&mut self, client: ClientKey) -> bool {
        let (Some(connection_id), header) = (self.find_connection_id(client), self.build_header(0)) else {
            return false;
        };
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        let held = &mut connection.held;
        let Some(start) = held.iter().position(|(header, _)| header.awaits_replay) else { return false };
        let record_count = held.range(start..).take_while(|(header, _)| header.awaits_replay).count();
        let (records, later) = (held.range(start..start + record_count), held.range(start + record_count..));
        if records.into_iter().any(|(header, _)| header.change_count > 0)
            || later.into_iter().any(|(header, _)| header.record_type != RecordType::Message)
        {
            return false;
        }
        let mut records = Vec::from_iter(held.drain(start..start + record_count));
        let is_first_pass = std::mem::replace(&mut connection.passed_record_count, record_count as u32) == 0;
        if is_first_pass && let Some((last_header, body)) = records.last_mut() {
            let mut record = postcard::from_bytes(body).expect("this daemon has encoded the record");
            let ConnectionRecord::Subscribe { is_last_record, .. } = &mut record else {
                unreachable!("only a Subscribe record is deferred")
            };
            *is_last_record = false;
            *body = encode_record(&record).into();
            let header = RequestHeader { cost_bytes: std::mem::take(&mut last_header.cost_bytes), ..header };
            held.insert(start, (header, encode_record(&ConnectionRecord::Refusal { is_denied_send: false }).into()));
        }
        held.extend(records);
        if is_first_pass {
            self.count_record(connection_id, header);
        }
        // An earlier held request waits for a window, which resumes the connection.
        if start == 0 {
            self.submit_held_requests(connection_id);
        }
        true
    }

    /// Like [`Self::has_submitted_records`] without the client's requests, which may never all have a position.
    pub fn has_submitted_query(&self, client: ClientKey) -> bool {
        let connection = self.find_connection_id(client).map(|id| &self.connections[&id]);
        connection.is_some_and(|each| each.submitted.iter().any(|(_, header)| header.cost_bytes == 0))
    }

    /// Notes that a `Subscribe` record has a position. Returns whether it is the last of a SUBSCRIBE that sends have passed.
    pub fn record_passed_subscription(&mut self, connection_id: u64) -> bool {
        let Some(connection) = self.connections.get_mut(&connection_id) else { return false };
        let record_count = connection.passed_record_count;
        connection.passed_record_count = record_count.saturating_sub(1);
        record_count == 1
    }
}
