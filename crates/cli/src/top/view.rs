//! Draws the screen of `ordercast top`.

use ordercast_daemon::admin::{DurationHistogram, Metrics};
use ratatui::Frame;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::Layout;
use ratatui::style::Stylize;
use ratatui::text::{Line, Span};
use ratatui::widgets::{Block, Borders, Paragraph, RenderDirection, Row, Sparkline, Table, Widget, Wrap};

use super::Dashboard;
use crate::escape::{escape_message, escape_text};
use crate::{clients, status};

pub(super) fn draw_dashboard(frame: &mut Frame, dashboard: &Dashboard) {
    let mut fields = status::list_fields(&dashboard.latest.report);
    fields.push(("all daemons", dashboard.cluster_totals.clone()));
    let ring_height = if frame.area().height < 30 { 3 } else { 5 };
    let heights = [Length(fields.len() as u16), Length(ring_height), Length(8), Fill(1), Fill(1), Length(1)];
    let [summary, ring, activity, clients, events, footer] = Layout::vertical(heights).areas(frame.area());
    let [rates, graph] = Layout::horizontal([Length(58), Fill(1)]).areas(activity);
    let summary_rows = fields.into_iter().map(|(label, value)| Row::new([label.bold(), value.into()]));
    frame.render_widget(Table::new(summary_rows, [Length(13), Fill(1)]), summary);
    frame.render_widget(build_ring(dashboard), ring);
    frame.render_widget(build_rates(dashboard), rates);
    frame.render_widget(build_graph(dashboard), graph);
    frame.render_widget(build_clients(dashboard), clients);
    frame.render_widget(build_events(dashboard), events);
    let footer_text = match &dashboard.query_error {
        Some(error) => format!("not updated: {}", escape_message(error)).red().bold(),
        None => "q: quit".dim(),
    };
    frame.render_widget(footer_text, footer);
}

fn build_section(title: impl Into<String>) -> Block<'static> {
    Block::new().borders(Borders::TOP).title(format!("{} ", title.into()).bold())
}

/// The members in token order. The member that serves this daemon is highlighted.
fn build_ring(dashboard: &Dashboard) -> impl Widget {
    let status = &dashboard.latest.report.status;
    let serving_name = status.upstream.as_ref().unwrap_or(&status.name);
    let mut spans = Vec::new();
    for name in &status.ring {
        let span = Span::from(escape_text(name).to_string());
        spans.extend([if name == serving_name { span.reversed() } else { span }, " → ".dim()]);
    }
    spans.pop();
    let suffix = if status.is_ring_complete { "" } else { ", incomplete" };
    let title =
        if status.is_outdated { "Ring unknown".to_owned() } else { format!("Ring of {}{suffix}", status.ring.len()) };
    Paragraph::new(Line::from(spans)).wrap(Wrap { trim: true }).block(build_section(title))
}

fn build_rates(dashboard: &Dashboard) -> impl Widget {
    let format_rate = |get_count| format!("{:.0}/s", dashboard.compute_rate(get_count));
    let format_quantiles = |get_histogram: fn(&Metrics) -> &DurationHistogram| {
        let mut histogram = get_histogram(&dashboard.latest.metrics).clone();
        histogram.subtract_samples(get_histogram(&dashboard.earlier.metrics));
        match [0.5, 0.99, 1.0].map(|quantile| histogram.get_quantile(quantile)) {
            [Some(p50), Some(p99), Some(max)] => format!("p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}"),
            _ => "-".to_owned(),
        }
    };
    let metrics = &dashboard.latest.metrics;
    let send_rate = format_rate(|metrics| metrics.clients.sent_count);
    let refusal_rate = format_rate(|metrics| metrics.clients.refused_count);
    let received_rate = format_rate(|metrics| metrics.network.received_datagram_count);
    let sent_rate = format_rate(|metrics| metrics.network.sent_datagram_count);
    let kernel_drop_rate = format_rate(|metrics| metrics.network.kernel_drop_count);
    let retransmission_rate = format_rate(|Metrics { protocol, .. }| {
        protocol.token_retransmission_count
            + protocol.entry_retransmission_count
            + protocol.channel_retransmission_count
    });
    let (send_kib, retained_kib) = (metrics.protocol.send_buffer_bytes >> 10, metrics.protocol.retained_bytes >> 10);
    let rows = [
        ("token rotation", format_quantiles(|metrics| &metrics.token_rotation)),
        ("token hold", format_quantiles(|metrics| &metrics.token_hold)),
        ("cluster order", format!("{} positions", format_rate(|metrics| metrics.position))),
        ("sends", format!("{send_rate} accepted, {refusal_rate} refused")),
        ("datagrams", format!("{received_rate} in, {sent_rate} out")),
        ("loss", format!("{retransmission_rate} resent, {kernel_drop_rate} kernel drops")),
        ("buffers", format!("{send_kib} KiB unordered, {retained_kib} KiB retained")),
    ];
    let rows = rows.map(|(label, value)| Row::new([label.bold(), value.into()]));
    Table::new(rows, [Length(14), Fill(1)]).block(build_section("Activity"))
}

fn build_graph(dashboard: &Dashboard) -> impl Widget {
    let title = format!("Events: {}/s", dashboard.event_rates.front().unwrap_or(&0));
    let graph = Sparkline::default().data(&dashboard.event_rates).direction(RenderDirection::RightToLeft);
    graph.cyan().block(build_section(title).reset())
}

fn build_clients(dashboard: &Dashboard) -> impl Widget {
    let rows = clients::compute_rows(
        &dashboard.earlier.clients,
        &dashboard.latest.clients,
        dashboard.get_elapsed(),
        clients::SortKey::Unread,
    );
    let widths = [Fill(1), Length(7), Length(13), Length(7), Length(7), Length(8), Length(12), Length(8)];
    Table::new(rows.iter().map(|row| Row::new(clients::format_cells(row))), widths)
        .header(Row::new(clients::COLUMN_TITLES).dim())
        .block(build_section("Slowest readers"))
}

fn build_events(dashboard: &Dashboard) -> impl Widget {
    let events = dashboard.latest.report.recent_events.iter().rev();
    let lines: Vec<_> = events.map(|event| Line::from(status::format_event(event, ": "))).collect();
    Paragraph::new(lines).block(build_section("Recent events"))
}
