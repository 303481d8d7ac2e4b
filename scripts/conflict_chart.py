"""Draws mean write latency against conflict rate, as SVG, from the results of experiments.py."""

import statistics
from typing import Any

COLORS = ["#d62728", "#8c564b", "#9467bd", "#7f7f7f", "#2ca02c", "#ff7f0e", "#1f77b4"]
LEFT, RIGHT, TOP, BOTTOM = 60, 560, 40, 360
MIN_FLOORS, MAX_FLOORS = 1.0, 2.0


def compute_mean_floors(result: dict[str, Any]) -> float:
    """Returns the mean latency of all writes of a run, in floors."""
    classes = [result["overall"]["latency"][name] for name in ["cold_writes", "hot_writes"]]
    return float(sum(c["count"] * c["floors"]["mean"] for c in classes) / sum(c["count"] for c in classes))


def get_x(percent: float) -> float:
    return LEFT + (RIGHT - LEFT) * percent / 100


def get_y(floors: float) -> float:
    return BOTTOM - (BOTTOM - TOP) * (floors - MIN_FLOORS) / (MAX_FLOORS - MIN_FLOORS)


def draw_conflict_chart(results: list[dict[str, Any]], schemes: list[str], percents: list[int]) -> str:
    """Returns one line for each scheme, through the median of each point's runs on ring7."""
    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="720" height="410" font-family="sans-serif" font-size="13">',
        '<rect width="720" height="410" fill="white"/>',
        f'<text x="{LEFT}" y="22" font-size="15">Mean write latency on ring7, in floors</text>',
        f'<text x="{get_x(50)}" y="{BOTTOM + 40}" text-anchor="middle">Share of writes on one key</text>',
    ]
    for floors in [MIN_FLOORS + step / 5 for step in range(6)]:
        elements.append(f'<path d="M{LEFT} {get_y(floors):.1f}H{RIGHT}" stroke="#ddd"/>')
        elements.append(f'<text x="{LEFT - 8}" y="{get_y(floors) + 4:.1f}" text-anchor="end">{floors:.1f}</text>')
    for percent in range(0, 101, 25):
        elements.append(f'<text x="{get_x(percent)}" y="{BOTTOM + 20}" text-anchor="middle">{percent}%</text>')
    # The first scheme is drawn last and dashed, because it coincides with the preset that it chooses.
    for index, scheme in reversed(list(enumerate(schemes))):
        points = []
        for percent in percents:
            runs = [compute_mean_floors(r) for r in results if r["name"] == f"conflict/ring7/{scheme}/{percent}"]
            points.append(f"{get_x(percent):.1f},{get_y(statistics.median(runs)):.1f}")
        style = f'fill="none" stroke="{COLORS[index]}" stroke-width="2.5"' + (' stroke-dasharray="7 5"' if index == 0 else "")
        legend_y = TOP + 10 + 22 * index
        elements.append(f'<polyline points="{" ".join(points)}" {style}/>')
        elements.append(f'<path d="M{RIGHT + 16} {legend_y}h28" {style}/><text x="{RIGHT + 50}" y="{legend_y + 4}">{scheme}</text>')
    return "\n".join([*elements, "</svg>"])
