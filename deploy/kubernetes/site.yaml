# One site. Replace SITE and IMAGE, as docs/installation.md shows. The pod SITE-0 runs the node of that name.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: SITE
spec:
  replicas: 1
  serviceName: onetrip
  # No node is ready before "onetrip init", which needs all of them.
  podManagementPolicy: Parallel
  # Kubernetes does not know whether the other sites have a majority. Run "onetrip safe-to-stop", then delete the pod.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: { app.kubernetes.io/name: onetrip, app.kubernetes.io/instance: SITE }
  template:
    metadata:
      labels: { app.kubernetes.io/name: onetrip, app.kubernetes.io/instance: SITE }
    spec:
      nodeSelector:
        onetrip/site: SITE
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: onetrip }
      automountServiceAccountToken: false
      enableServiceLinks: false
      # SIGTERM drains the node, for at most 45 s after its drain_delay of at most 1 min.
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsUser: 7000
        runAsGroup: 7000
        fsGroup: 7000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        # fsGroup does not apply to a hostPath.
        - name: own-runtime-directory
          image: IMAGE
          command: [chown, "7000:7000", /run/onetrip]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL], add: [CHOWN] }
          volumeMounts:
            - { name: runtime, mountPath: /run/onetrip }
      containers:
        - name: onetrip
          image: IMAGE
          args: [serve, --config, /etc/onetrip/cluster.toml, --node, $(NODE_NAME), --log-format, json]
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - { name: RUNTIME_DIRECTORY, value: /run/onetrip }
          ports:
            - { name: client, containerPort: 7000 }
            - { name: peer, containerPort: 7100 }
            - { name: admin, containerPort: 7200 }
          livenessProbe:
            httpGet: { scheme: HTTPS, port: admin, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: admin, path: /readyz }
            periodSeconds: 2
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: configuration, mountPath: /etc/onetrip, readOnly: true }
            - { name: certificates, mountPath: /etc/onetrip/certificates, readOnly: true }
            - { name: data, mountPath: /var/lib/onetrip }
            - { name: runtime, mountPath: /run/onetrip }
      volumes:
        - name: configuration
          secret: { secretName: onetrip-configuration, defaultMode: 0440 }
        - name: certificates
          secret: { secretName: onetrip-certificates-SITE, defaultMode: 0440 }
        # The proof that the disk is current must outlive the pod, and no reboot. With an emptyDir, each new pod would count as a reboot.
        - name: runtime
          hostPath: { path: /run/onetrip-SITE, type: DirectoryOrCreate }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
# Gives each node the name NODE.onetrip.NAMESPACE.svc.cluster.local. Peers must reach a node before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: onetrip
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: onetrip }
  ports:
    - { name: client, port: 7000 }
    - { name: peer, port: 7100 }
    - { name: admin, port: 7200 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: onetrip
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: onetrip }
