package io.qjfs.store.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.common.memory.NativeMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NodeHeapTest {
  @Test
  void reusesFreeExtentsAfterLargeNodesHaveGrown() {
    Random random = new Random(1);
    int[] nodes = new int[60_000];
    int[] sizes = new int[nodes.length];
    try (NodeHeap heap = new NodeHeap(1 << 28)) {
      for (int i = 0; i < nodes.length; i++) {
        sizes[i] = i % 3 == 0 ? 896 : random.nextInt(32, 400);
        nodes[i] = heap.allocateBytes(sizes[i]);
      }
      for (int step = 0; step < 60 * nodes.length; step++) {
        int i = random.nextInt(nodes.length);
        int newSize = sizes[i] == 896 && random.nextInt(50) == 0 ? 912 : sizes[i];
        int copy = heap.allocateBytes(newSize);
        heap.freeBytes(nodes[i], sizes[i]);
        nodes[i] = copy;
        sizes[i] = newSize;
      }
      assertThat((double) heap.getResidentBytes()).isLessThan(1.15 * heap.getUsedBytes());
    }
  }

  @Test
  void reusesFreeExtentsWhileLargeNodesGrowWithEveryChange() {
    Random random = new Random(1);
    int[] nodes = new int[60_000];
    int[] sizes = new int[nodes.length];
    try (NodeHeap heap = new NodeHeap(1 << 28)) {
      for (int i = 0; i < nodes.length; i++) {
        sizes[i] = i % 3 == 0 ? random.nextInt(32, 400) : random.nextInt(896, 930);
        nodes[i] = heap.allocateBytes(sizes[i]);
      }
      for (int step = 0; step < 25 * nodes.length; step++) {
        int i = random.nextInt(nodes.length);
        int newSize = sizes[i] < 896 ? sizes[i] : sizes[i] + 2;
        int copy = heap.allocateBytes(newSize);
        heap.freeBytes(nodes[i], sizes[i]);
        nodes[i] = copy;
        sizes[i] = newSize;
      }
      assertThat((double) heap.getResidentBytes()).isLessThan(1.1 * heap.getUsedBytes());
    }
  }

  @Test
  void allocationsNeverOverlap() {
    Random random = new Random(1);
    var sizesByNode = new TreeMap<Integer, Integer>();
    List<Integer> nodes = new ArrayList<>();
    try (NodeHeap heap = new NodeHeap(1L << 30)) {
      for (int phase = 0; phase < 8; phase++) {
        int maxSize = 16 << random.nextInt(5);
        for (int i = 0; i < 30_000; i++) {
          int size = 4 + random.nextInt(random.nextInt(50) == 0 ? 20_000 : maxSize);
          int node = heap.allocateBytes(size);
          var lower = sizesByNode.floorEntry(node);
          Integer higher = sizesByNode.higherKey(node);
          assertTrue(
              lower == null
                  || lower.getKey() + NodeReferences.toGranules(lower.getValue()) <= node);
          assertTrue(higher == null || node + NodeReferences.toGranules(size) <= higher);
          NativeMemory.putInt(heap.getAddress(node) + size - 4, node);
          sizesByNode.put(node, size);
          nodes.add(node);
        }
        Collections.shuffle(nodes, random);
        while (nodes.size() > 5000) {
          int node = nodes.removeLast();
          int size = sizesByNode.remove(node);
          assertEquals(node, NativeMemory.getInt(heap.getAddress(node) + size - 4));
          heap.freeBytes(node, size);
        }
      }
    }
  }

  @Test
  void reusesFreedSmallNodesForLargerOnes() {
    List<Integer> nodes = new ArrayList<>();
    try (NodeHeap heap = new NodeHeap(1L << 30)) {
      for (int i = 0; i < 400_000; i++) {
        nodes.add(heap.allocateBytes(48));
      }
      long residentBytes = heap.getResidentBytes();
      Collections.shuffle(nodes, new Random(1));
      nodes.forEach(node -> heap.freeBytes(node, 48));
      assertThat(heap.getUsedBytes()).isZero();
      while (heap.getUsedBytes() < residentBytes * 0.9) {
        heap.allocateBytes(1000);
      }
      assertThat(heap.getResidentBytes()).isEqualTo(residentBytes);
    }
  }

  @Test
  void exhaustedAddressSpaceThrows() {
    try (NodeHeap heap = new NodeHeap(4096)) {
      assertThatThrownBy(() -> heap.allocateBytes(4096)).hasMessageContaining("memory limit");
    }
  }
}
