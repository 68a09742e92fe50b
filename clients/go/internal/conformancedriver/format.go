package main

import (
	"context"
	"encoding/hex"
	"errors"

	"ordercast"
)

type object = map[string]any

var errorNames = map[error]string{
	context.DeadlineExceeded:     "timeout",
	ordercast.ErrInvalidArgument: "invalid_argument",
	ordercast.ErrRefused:         "refused",
	ordercast.ErrSendDenied:      "send_denied",
	ordercast.ErrClosing:         "closing",
	ordercast.ErrNotConnected:    "not_connected",
	ordercast.ErrDisconnected:    "disconnected",
	ordercast.ErrDaemonLost:      "daemon_lost",
	ordercast.ErrDaemonSilent:    "daemon_silent",
	ordercast.ErrOutcomeUnknown:  "outcome_unknown",
	ordercast.ErrRejected:        "rejected",
}

func formatError(err error) object {
	reply := object{"error": "other", "reason": nil, "message": err.Error()}
	switch err := err.(type) {
	case *ordercast.ConnectError:
		reply["error"] = "connect"
	case *ordercast.RefusedError:
		reply["reason"] = err.Reason.String()
	case *ordercast.DisconnectedError:
		reply["reason"] = err.Reason.String()
	case *ordercast.OutcomeUnknownError:
		reply["reason"] = listSendIDs(err.UnknownSends)
	case *ordercast.RejectedError:
		reply["reason"] = err.Reason.String()
	}
	for target, name := range errorNames {
		if errors.Is(err, target) {
			reply["error"] = name
		}
	}
	return reply
}

func listSendIDs(sends ordercast.SendRange) []uint64 {
	sendIDs := []uint64{}
	for id := sends.Start; id < sends.End; id++ {
		sendIDs = append(sendIDs, id)
	}
	return sendIDs
}

func formatPrefix(prefix ordercast.Prefix) object {
	return object{"prefix": prefix.Text, "shard_index": prefix.ShardIndex, "shard_count": prefix.ShardCount}
}

func formatMember(member ordercast.Member) object {
	return object{
		"connection_id":  member.ConnectionID,
		"name":           member.Name,
		"is_suspended":   member.IsSuspended,
		"direct_address": member.FormatDirectAddress(),
	}
}

func formatMembers(members []ordercast.Member) []object {
	objects := []object{}
	for _, member := range members {
		objects = append(objects, formatMember(member))
	}
	return objects
}

func formatEvent(event ordercast.Event) object {
	switch event := event.(type) {
	case *ordercast.Message:
		return object{
			"type":        "message",
			"position":    event.Cursor.Position,
			"cursor":      event.Cursor.String(),
			"sender":      formatMember(event.Sender),
			"service":     event.Service.String(),
			"groups":      event.Groups,
			"payload":     hex.EncodeToString(event.Payload),
			"is_replayed": event.IsReplayed,
		}
	case *ordercast.View:
		return object{
			"type":       "view",
			"position":   event.Cursor.Position,
			"generation": event.Cursor.Generation,
			"cursor":     event.Cursor.String(),
			"cause":      event.Cause.String(),
			"group":      event.Group,
			"changed":    formatMembers(event.Changed),
			"snapshot":   formatMembers(event.Snapshot),
		}
	case *ordercast.JoinRefused:
		return object{"type": "join_refused", "group": event.Group, "reason": event.Reason.String()}
	case *ordercast.TailMarker:
		return object{"type": "tail_marker"}
	case *ordercast.Subscribed:
		return object{"type": "subscribed", "position": event.Position, "prefix": formatPrefix(event.Prefix)}
	case *ordercast.Unsubscribed:
		return object{"type": "unsubscribed", "position": event.Position, "prefix": formatPrefix(event.Prefix)}
	case *ordercast.SubscriptionRefused:
		return object{"type": "subscription_refused", "prefix": formatPrefix(event.Prefix), "reason": event.Reason.String()}
	case *ordercast.Progress:
		return object{"type": "progress", "cursor": event.Cursor.String(), "is_replaying": event.IsReplaying}
	case *ordercast.HistoryUnavailable:
		return object{"type": "history_unavailable", "reason": event.Reason.String()}
	case *ordercast.OutcomeUnknown:
		return object{"type": "outcome_unknown", "unknown_sends": listSendIDs(event.UnknownSends)}
	case *ordercast.Connected:
		return object{"type": "connected", "member": formatMember(event.Member)}
	case *ordercast.ConnectionLost:
		sendIDs := listSendIDs(event.UnknownSends)
		return object{"type": "connection_lost", "cause": formatError(event.Cause), "unknown_sends": sendIDs}
	case *ordercast.ConnectFailed:
		return object{"type": "connect_failed", "cause": formatError(event.Cause)}
	case *ordercast.Elected:
		return object{"type": "elected", "election": event.Election, "token": event.Token}
	case *ordercast.Deposed:
		return object{"type": "deposed", "election": event.Election, "token": event.Token}
	}
	return nil
}
